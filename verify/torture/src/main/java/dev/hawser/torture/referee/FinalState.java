package dev.hawser.torture.referee;

import dev.hawser.Hawser;
import dev.hawser.HawserException;
import dev.hawser.OutcomeUnknownException;
import dev.hawser.Share;
import dev.hawser.SharedMap;
import dev.hawser.Snapshot;
import dev.hawser.checker.history.Event;
import dev.hawser.checker.history.ListId;
import dev.hawser.checker.history.Read;
import dev.hawser.checker.history.Recorder;
import dev.hawser.rig.Diary;
import dev.hawser.torture.workload.Lists;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Reads what is left when the clients have gone, and demands that none of it is blocked. */
final class FinalState {
    private final Lists lists;
    private final long startNanos;
    private final Duration patience;
    private final Diary diary;

    FinalState(Lists lists, long startNanos, Duration patience, Diary diary) {
        this.lists = lists;
        this.startNanos = startNanos;
        this.patience = patience;
        this.diary = diary;
    }

    /** Records the lists as each gateway has them. The gateways must agree. */
    void record(String addresses, Recorder recorder) {
        Set<Map<ListId, List<Long>>> states = new LinkedHashSet<>();
        List<ListId> all = lists.shares().stream()
                .flatMap(share -> Lists.usedSince(startNanos, share).stream())
                .toList();
        for (String address : addresses.split(",", -1)) {
            try (Hawser hawser = Hawser.builder(address)
                    .onlyGivenAddresses()
                    .deadline(patience)
                    .connectTimeout(patience)
                    .connect()) {
                states.add(readAndRewrite(hawser, all));
            } catch (HawserException | OutcomeUnknownException failure) {
                diary.violation("the final state cannot be read and written through " + address + ": " + failure);
            }
        }
        if (states.size() > 1) {
            diary.violation("the gateways disagree on the final state");
        }
        for (Map<ListId, List<Long>> state : states) {
            recorder.record(new Event.Settled(state.entrySet().stream()
                    .map(list -> Read.of(list.getKey(), list.getValue()))
                    .toList()));
        }
    }

    private Map<ListId, List<Long>> readAndRewrite(Hawser hawser, List<ListId> all) throws OutcomeUnknownException {
        Map<ListId, List<Long>> state = new LinkedHashMap<>();
        for (Share share : hawser.open(lists.shares())) {
            SharedMap<String, Lists.Values> stored = Lists.in(share);
            List<ListId> own = all.stream()
                    .filter(list -> list.share().equals(share.name()))
                    .toList();
            Snapshot snapshot = hawser.snapshot();
            own.forEach(list -> state.put(list, Lists.read(snapshot, stored, list)));
            // A write is held up by every mark, even a reader's. The delete keeps an equal value from being skipped.
            hawser.run(tx -> own.forEach(list -> {
                var same = new Lists.Values(Lists.read(tx, stored, list));
                stored.delete(tx, list.key());
                stored.put(tx, list.key(), same);
            }));
        }
        return state;
    }
}
