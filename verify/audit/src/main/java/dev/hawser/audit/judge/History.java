package dev.hawser.audit.judge;

import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Condition;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A record, sorted into transactions, views and the rest. */
final class History {
    private static final Set<Condition> OWN_FAULTS =
            Set.of(Condition.CLIENT_CUT_OFF, Condition.CLIENT_DEAF, Condition.CLIENT_SLOW);

    final Map<String, Work> works = new LinkedHashMap<>();
    final Map<String, SharedId> sharedIds = new LinkedHashMap<>();
    final List<Event.Viewed> views;
    final List<Event.Delivered> deliveries;
    final List<Event.Span> spans;
    final List<Event.Paused> pauses;
    final List<Event.Probed> probes;
    final List<Event.Deleted> deletions;
    final List<Event.Moved> moves;

    /** The committed transactions in the order that they claim. One that only read comes after the writers of its time. */
    final List<Work> commits;

    History(List<Event> events) {
        only(events, Event.Began.class).forEach(began -> works.put(began.id(), new Work(began)));
        only(events, Event.Ran.class).forEach(ran -> work(ran.id()).runs.add(ran));
        only(events, Event.Ended.class).forEach(ended -> work(ended.id()).ended = ended);
        gatherSharedIds(only(events, Event.Viewed.class));
        for (Event.Resolved resolved : only(events, Event.Resolved.class)) {
            SharedId shared = sharedIds.get(resolved.id());
            // An id can be resolved before its transaction begins, and the process be killed in between.
            if (shared != null) {
                shared.add(resolved);
            } else if (works.containsKey(resolved.id())) {
                work(resolved.id()).resolutions.add(resolved);
            }
        }
        deliveries = only(events, Event.Delivered.class);
        views = Stream.concat(
                        only(events, Event.Viewed.class).stream(),
                        deliveries.stream().map(Event.Delivered::view))
                .toList();
        spans = only(events, Event.Span.class);
        pauses = only(events, Event.Paused.class);
        probes = only(events, Event.Probed.class);
        deletions = only(events, Event.Deleted.class);
        moves = only(events, Event.Moved.class);
        commits = works.values().stream()
                .filter(Work::committed)
                .sorted(Comparator.comparingLong(Work::time).thenComparing(work -> !work.writes()))
                .toList();
    }

    Work work(String id) {
        return Objects.requireNonNull(works.get(id), id);
    }

    /** Returns the call that the cluster means by an id. */
    @Nullable
    Work holderOf(String transactionId) {
        SharedId shared = sharedIds.get(transactionId);
        return shared == null ? works.get(transactionId) : shared.holder();
    }

    private void gatherSharedIds(List<Event.Viewed> looks) {
        works.values().stream()
                .filter(Work::sharesItsId)
                .forEach(use -> sharedIds
                        .computeIfAbsent(Event.transactionId(use.id()), id -> new SharedId())
                        .uses
                        .add(use));
        looks.stream()
                .flatMap(view -> view.steps().stream())
                .filter(SharedId::isReceipt)
                .forEach(receipt -> {
                    String id = receipt.text().substring(0, receipt.text().indexOf('@'));
                    Objects.requireNonNull(sharedIds.get(id), id).receipts.add(Model.objectOf(receipt));
                });
    }

    List<Event.Span> spans(Event.Condition condition) {
        return spans.stream().filter(span -> span.condition() == condition).toList();
    }

    /** Tells whether a process was paused for long, or had a fault of its own, at some time between two moments. */
    boolean isTroubled(String process, long fromNanos, long toNanos) {
        return spans.stream()
                        .anyMatch(span -> isOwnFault(span, process)
                                && span.fromNanos() < toNanos
                                && span.toNanos() + Service.RECONNECT_NANOS > fromNanos)
                || pauses.stream()
                        .anyMatch(pause -> pause.process().equals(process)
                                && pause.toNanos() - pause.fromNanos() > Service.LONG_PAUSE_NANOS
                                && pause.fromNanos() < toNanos
                                && pause.toNanos() > fromNanos);
    }

    /** Tells whether a fault or a planned change of the servers began between two moments. */
    boolean faultStrikes(long fromNanos, long toNanos) {
        return spans.stream()
                .anyMatch(span -> (span.condition() == Condition.FAULT || Service.BEARABLE.contains(span.condition()))
                        && span.fromNanos() > fromNanos
                        && span.fromNanos() < toNanos);
    }

    static boolean isOwnFault(Event.Span span, String process) {
        return span.target().equals(process) && OWN_FAULTS.contains(span.condition());
    }

    private static <T> List<T> only(List<Event> events, Class<T> type) {
        return events.stream().filter(type::isInstance).map(type::cast).toList();
    }
}
