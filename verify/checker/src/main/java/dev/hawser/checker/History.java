package dev.hawser.checker;

import dev.hawser.checker.history.Event;
import dev.hawser.checker.history.ListId;
import dev.hawser.checker.history.Read;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The events, sorted by what they are about and held compactly. */
final class History {
    private final Findings findings;
    private final Map<String, Transaction> transactions = new LinkedHashMap<>();
    private final Map<ListId, ListHistory> lists = new LinkedHashMap<>();
    private final Map<String, List<Delivery>> watchers = new LinkedHashMap<>();
    private final Map<String, String> processNames = new HashMap<>();
    private final List<Observation> observations = new ArrayList<>();

    History(Findings findings) {
        this.findings = findings;
    }

    void add(Event event) {
        if (event instanceof Event.Began began) {
            Transaction transaction = transaction(began.id());
            transaction.process = shared(began.process());
            transaction.beganNanos = began.atNanos();
        } else if (event instanceof Event.Attempted attempted) {
            addAttempt(attempted);
        } else if (event instanceof Event.Ended end) {
            transaction(end.id())
                    .hear(new Transaction.Answer(
                            shared(end.process()), end.atNanos(), end.fate(), end.time(), true, end.inView()));
        } else if (event instanceof Event.Resolved answer) {
            transaction(answer.id())
                    .hear(new Transaction.Answer(
                            shared(answer.process()), answer.atNanos(), answer.fate(), answer.time(), false, false));
        } else if (event instanceof Event.Viewed view) {
            observe(
                    view.process(),
                    view.askedNanos(),
                    view.atNanos(),
                    view.time(),
                    view.ageNanos(),
                    view.reads(),
                    null);
        } else if (event instanceof Event.Delivered delivered) {
            addDelivery(delivered);
        } else {
            for (Seen seen : see(((Event.Settled) event).reads(), "the final state")) {
                seen.list().settledLength = seen.length();
            }
        }
    }

    Collection<Transaction> transactions() {
        return transactions.values();
    }

    @Nullable
    Transaction find(String id) {
        return transactions.get(id);
    }

    Collection<ListHistory> lists() {
        return lists.values();
    }

    List<Observation> observations() {
        return observations;
    }

    Collection<List<Delivery>> watchers() {
        return watchers.values();
    }

    private void addAttempt(Event.Attempted event) {
        Transaction transaction = transaction(event.id());
        Observation snapshot = observe(
                event.process(),
                transaction.beganNanos,
                event.atNanos(),
                event.snapshotTime(),
                Observation.NO_AGE,
                event.reads(),
                transaction);
        Attempt.Appended[] appends = event.appends().stream()
                .map(append -> new Attempt.Appended(list(append.list()), append.value()))
                .toArray(Attempt.Appended[]::new);
        var attempt = new Attempt(transaction, snapshot, appends);
        for (Attempt.Appended append : appends) {
            append.list().expect(append.value(), attempt);
        }
        transaction.lastAttempt = attempt;
    }

    private void addDelivery(Event.Delivered event) {
        // A watcher may run late, so its snapshot need not have been the newest at any instant that we know.
        Observation snapshot = observe(
                event.process(),
                Long.MIN_VALUE,
                event.atNanos(),
                event.time(),
                Observation.NO_AGE,
                event.reads(),
                null);
        watchers.computeIfAbsent(event.process() + '#' + event.watcher(), unused -> new ArrayList<>())
                .add(new Delivery(snapshot, event.catchUp(), event.shares(), event.commits()));
    }

    private Observation observe(
            String process,
            long askedNanos,
            long atNanos,
            long time,
            long ageNanos,
            List<Read> reads,
            @Nullable Transaction transaction) {
        var observation =
                new Observation(shared(process), askedNanos, atNanos, time, ageNanos, see(reads, process), transaction);
        observations.add(observation);
        return observation;
    }

    private Seen[] see(List<Read> reads, String reader) {
        Seen[] seen = new Seen[reads.size()];
        for (int i = 0; i < seen.length; i++) {
            Read read = reads.get(i);
            ListHistory list = list(read.list());
            seen[i] = list.see(read.values());
            if (!seen[i].isPrefix()) {
                findings.add(
                        Anomaly.Kind.DIVERGENT_READ,
                        "%s showed %s as %s, but another read gave %s",
                        reader,
                        list,
                        Arrays.toString(read.values()),
                        Arrays.toString(list.prefix(list.length())));
            }
        }
        return seen;
    }

    private Transaction transaction(String id) {
        return transactions.computeIfAbsent(id, unused -> new Transaction(id, transactions.size()));
    }

    private ListHistory list(ListId id) {
        return lists.computeIfAbsent(id, unused -> new ListHistory(id, lists.size()));
    }

    private String shared(String process) {
        return processNames.computeIfAbsent(process, name -> name);
    }
}
