package dev.hawser.audit.client;

import dev.hawser.Hawser;
import dev.hawser.Resolution;
import dev.hawser.Share;
import dev.hawser.TransactionId;
import dev.hawser.UnavailableException;
import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Condition;
import dev.hawser.audit.record.Event.Occasion;
import dev.hawser.audit.record.Event.Result;
import dev.hawser.audit.record.Recorder;
import dev.hawser.audit.record.Step;
import dev.hawser.rig.Waits;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.LoggerFactory;

/** The client that stocks the port before a run, and settles its accounts afterwards. */
public final class HarbourMaster {
    private static final int RESOLVES_AT_ONCE = 64;
    private static final int KNOWN_OUTCOMES_TO_RESOLVE = 2000;
    private static final Duration STORM = Duration.ofSeconds(20);

    private final Endpoint endpoint;
    private final Recorder recorder;
    private final Duration patience;

    public HarbourMaster(Endpoint endpoint, Recorder recorder, Duration patience) {
        this.endpoint = endpoint;
        this.recorder = recorder;
        this.patience = patience;
    }

    public void stock() {
        try (Hawser hawser = connect()) {
            List<Block> blocks = Block.all(Waits.patiently(patience, () -> hawser.create(endpoint.shareNames())));
            Clerk clerk = new Clerk(hawser, "master/w", blocks, recorder);
            if (clerk.run(Job.STOCK, 1, hawser.newTransactionId(), patience) != Result.COMMITTED) {
                throw new IllegalStateException("The port could not be stocked. Start on a healthy cluster.");
            }
        }
    }

    /** Has many connections write the hot object as fast as they can. */
    public void storm(int writers) {
        List<Hawser> connections = new ArrayList<>();
        try {
            Map<String, Clerk> clerks = new TreeMap<>();
            for (int n = 0; n < writers; n++) {
                Hawser hawser = connect();
                connections.add(hawser);
                hawser.openAsync(List.of(endpoint.shareName(0)));
            }
            for (Hawser hawser : connections) {
                String name = "storm" + clerks.size();
                Share share = Waits.patiently(patience, () -> hawser.open(endpoint.shareName(0)));
                clerks.put(name, new Clerk(hawser, name + "/w", List.of(Block.of(0, share)), recorder));
            }
            long fromNanos = System.nanoTime();
            List<Thread> threads = new ArrayList<>();
            clerks.forEach((name, clerk) -> threads.add(Waits.inBackground(name, () -> {
                while (System.nanoTime() - fromNanos < STORM.toNanos()) {
                    clerk.run(Job.REVISE_HEADER, 1);
                }
                recorder.add(new Event.Span(Condition.STORM, name, fromNanos, System.nanoTime()));
            })));
            Waits.join(threads);
        } finally {
            connections.forEach(Hawser::close);
        }
    }

    /** Resolves every transaction whose caller never learned its outcome, every id that rivals used, and a sample of the others. */
    public void resolve(List<Event> events) {
        Set<String> open = new LinkedHashSet<>();
        List<String> known = new ArrayList<>();
        for (Event event : events) {
            if (event instanceof Event.Began began) {
                open.add(began.id());
            } else if (event instanceof Event.Ended ended
                    && ended.result() != Result.UNKNOWN
                    && !ended.id().contains(Event.USE_MARK)) {
                open.remove(ended.id());
                known.add(ended.id());
            }
        }
        Collections.shuffle(known, new Random(known.size()));
        open.addAll(known.subList(0, Math.min(known.size(), KNOWN_OUTCOMES_TO_RESOLVE)));

        Deque<TransactionId> waiting = new ArrayDeque<>(open.stream()
                .map(Event::transactionId)
                .distinct()
                .map(TransactionId::parse)
                .toList());
        try (Hawser hawser = connect()) {
            long progressNanos = System.nanoTime();
            while (!waiting.isEmpty() && System.nanoTime() - progressNanos < patience.toNanos()) {
                Map<TransactionId, CompletableFuture<Resolution>> asked = new LinkedHashMap<>();
                while (!waiting.isEmpty() && asked.size() < RESOLVES_AT_ONCE) {
                    TransactionId id = waiting.remove();
                    asked.put(id, hawser.resolveAsync(id));
                }
                for (var answer : asked.entrySet()) {
                    if (Clerk.record(
                                    recorder, answer.getKey(), answer.getValue().join())
                            == Result.UNKNOWN) {
                        waiting.add(answer.getKey());
                    } else {
                        progressNanos = System.nanoTime();
                    }
                }
            }
        }
    }

    /** Reads the whole port through any gateway, and then through each of those that answer. */
    public void takeInventory() {
        Waits.patiently(patience, () -> inventory(endpoint, "any"));
        for (String address : endpoint.addresses().split(",", -1)) {
            try {
                inventory(endpoint.only(address), address);
            } catch (UnavailableException e) {
                LoggerFactory.getLogger(HarbourMaster.class)
                        .info("No inventory through {}: {}", address, e.getMessage());
            }
        }
    }

    private List<Block> inventory(Endpoint through, String name) {
        try (Hawser hawser =
                through.builder().connectTimeout(Duration.ofSeconds(5)).connect()) {
            return new Onlooker(hawser, "master/" + name, recorder)
                    .open(through, IntStream.range(0, Step.SHARES).boxed().toList(), Occasion.FINAL);
        }
    }

    private Hawser connect() {
        return Waits.patiently(patience, () -> endpoint.builder().connect());
    }
}
