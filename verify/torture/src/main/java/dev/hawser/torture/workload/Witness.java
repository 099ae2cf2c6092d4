package dev.hawser.torture.workload;

import dev.hawser.Hawser;
import dev.hawser.InDoubtException;
import dev.hawser.Resolution;
import dev.hawser.Share;
import dev.hawser.Snapshot;
import dev.hawser.TransactionId;
import dev.hawser.checker.history.Event;
import dev.hawser.checker.history.Fate;
import dev.hawser.checker.history.ListId;
import dev.hawser.checker.history.Read;
import dev.hawser.checker.history.Recorder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** One connection, and the part of the history in which it writes what it sees. Any thread may call it. */
public final class Witness {
    private final String name;
    private final Hawser hawser;
    private final Recorder recorder;
    private final Map<String, Share> everOpened = new ConcurrentHashMap<>();

    public Witness(String name, Hawser hawser, Recorder recorder) {
        this.name = name;
        this.hawser = hawser;
        this.recorder = recorder;
    }

    public Hawser hawser() {
        return hawser;
    }

    /** Asks once what became of a transaction that writes, and records the answer. */
    public CompletableFuture<Fate> resolve(TransactionId id) {
        return hawser.resolveAsync(id).thenApply(resolution -> {
            long time = resolution instanceof Resolution.Committed committed ? committed.time() : 0;
            Fate fate = fateOf(resolution);
            record(new Event.Resolved(name, System.nanoTime(), id.toString(), fate, time));
            return fate;
        });
    }

    String name() {
        return name;
    }

    void record(Event event) {
        recorder.record(event);
    }

    void open(List<String> names) {
        for (Share share : hawser.open(names)) {
            // One handle is kept for each share, so that closing it drops the copy.
            Share earlier = everOpened.put(share.name(), share);
            if (earlier != null) {
                earlier.close();
            }
        }
    }

    Share share(String name) {
        return Objects.requireNonNull(everOpened.get(name), name);
    }

    List<String> sharesIn(Snapshot snapshot) {
        return everOpened.keySet().stream().filter(snapshot::holds).sorted().toList();
    }

    /** Reads lists from a snapshot, and leaves out those that are in doubt there. */
    List<Read> readAllBeyondDoubt(Snapshot snapshot, List<ListId> lists) {
        List<Read> reads = new ArrayList<>();
        for (ListId list : lists) {
            try {
                reads.add(Read.of(list, Lists.read(snapshot, Lists.in(share(list.share())), list)));
            } catch (InDoubtException allowed) {
                // It says nothing about the list, so there is nothing to check.
            }
        }
        return reads;
    }

    private static Fate fateOf(Resolution resolution) {
        if (resolution instanceof Resolution.Committed) {
            return Fate.COMMITTED;
        } else if (resolution instanceof Resolution.NothingWritten) {
            return Fate.ABORTED;
        }
        return resolution instanceof Resolution.Expired ? Fate.EXPIRED : Fate.UNKNOWN;
    }
}
