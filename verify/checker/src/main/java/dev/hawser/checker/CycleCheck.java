package dev.hawser.checker;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Looks for a cycle of "must come before", without using the cluster's times.
 *
 * <p>There are two graphs. The first has the committed transactions and real time, which is strict serializability. The
 * second adds every other snapshot as a reader but leaves real time out, as in a partition a view may order unrelated
 * commits against it.
 *
 * <p>Nodes are numbered: transactions, then the <i>end</i> of each list, then snapshots or instants. A list's end stands
 * between its longest reads and the appends that nobody saw, and instants form a chain. Both keep the number of edges
 * linear, and neither appears in an explanation.
 */
final class CycleCheck {
    private static final Reason[] REASONS = Reason.values();

    private final History history;
    private final Findings findings;
    private final long clockErrorNanos;
    private final List<Transaction> transactions;
    private final List<ListHistory> lists;
    private final int firstExtraNode;
    private final Map<ListHistory, Integer> nextWriters = new HashMap<>();

    private enum Reason {
        WRITE_WRITE("appended to %s before"),
        WRITE_READ("appended to %s what was read by"),
        READ_WRITE("read %s without the append of"),
        REAL_TIME("was confirmed before the start of"),
        /** The edge leaves an end or an instant, so the edge before it has the reason. */
        ONWARD("");

        private final String phrase;

        Reason(String phrase) {
            this.phrase = phrase;
        }

        int in(ListHistory list) {
            return list.number * REASONS.length + ordinal();
        }
    }

    CycleCheck(History history, Findings findings, long clockErrorNanos) {
        this.history = history;
        this.findings = findings;
        this.clockErrorNanos = clockErrorNanos;
        this.transactions = List.copyOf(history.transactions());
        this.lists = List.copyOf(history.lists());
        this.firstExtraNode = transactions.size() + lists.size();
    }

    void run() {
        if (checkTransactions()) {
            checkSnapshots();
        }
    }

    private boolean checkTransactions() {
        Graph graph = dependencies(transactions.size());
        addRealTime(graph);
        List<Graph.Edge> cycle = graph.findCycle();
        if (!cycle.isEmpty()) {
            findings.add(Anomaly.Kind.CYCLE, "%s", explain(cycle));
        }
        return cycle.isEmpty();
    }

    private void checkSnapshots() {
        List<Observation> observations = history.observations();
        Graph graph = dependencies(observations.size());
        for (int i = 0; i < observations.size(); i++) {
            addReads(graph, firstExtraNode + i, observations.get(i));
        }
        List<Graph.Edge> cycle = graph.findCycle();
        if (!cycle.isEmpty()) {
            int snapshot = cycle.stream().mapToInt(Graph.Edge::from).max().orElseThrow();
            findings.add(observations.get(snapshot - firstExtraNode).kindWhenTorn(), "%s", explain(cycle));
        }
    }

    private Graph dependencies(int extraNodes) {
        var graph = new Graph(firstExtraNode + extraNodes);
        for (ListHistory list : lists) {
            for (int position = 0; position < list.length(); position++) {
                Transaction writer = list.writerAt(position);
                if (writer != null) {
                    graph.add(writer.number, nodeAt(list, position + 1), Reason.WRITE_WRITE.in(list));
                }
            }
            list.unseenWriters.forEach(writer -> graph.add(endOf(list), writer.number, Reason.ONWARD.in(list)));
        }
        for (Transaction transaction : transactions) {
            if (transaction.hasCommitted() && transaction.lastAttempt != null) {
                addReads(graph, transaction.number, transaction.lastAttempt.snapshot());
            }
        }
        return graph;
    }

    private void addReads(Graph graph, int reader, Observation snapshot) {
        for (Seen seen : snapshot.reads()) {
            if (!seen.isPrefix()) {
                continue;
            }
            ListHistory list = seen.list();
            Transaction writer = list.writerAt(seen.length() - 1);
            if (writer != null) {
                graph.add(writer.number, reader, Reason.WRITE_READ.in(list));
            }
            if (seen.length() == list.length() && isUnseenWriter(reader, list)) {
                addNextWriter(graph, reader, list);
            } else {
                graph.add(reader, nodeAt(list, seen.length()), Reason.READ_WRITE.in(list));
            }
        }
    }

    /** It read the whole list and appended unseen, so by way of the end it would come before itself. */
    private void addNextWriter(Graph graph, int reader, ListHistory list) {
        int first = nextWriters.computeIfAbsent(list, unused -> reader);
        if (first == reader) {
            list.unseenWriters.forEach(other -> graph.add(reader, other.number, Reason.READ_WRITE.in(list)));
        } else {
            graph.add(reader, first, Reason.READ_WRITE.in(list));
        }
    }

    private boolean isUnseenWriter(int node, ListHistory list) {
        Attempt attempt = node < transactions.size() ? transactions.get(node).lastAttempt : null;
        return attempt != null
                && Arrays.stream(attempt.appends())
                        .anyMatch(append -> append.list() == list && list.positionOf(append.value()) < 0);
    }

    private void addRealTime(Graph graph) {
        List<Transaction> byStart = committedBy(Comparator.comparingLong(transaction -> transaction.beganNanos));
        List<Transaction> byEnd = committedBy(Comparator.comparingLong(transaction -> transaction.confirmedNanos));
        int ended = 0;
        for (Transaction starter : byStart) {
            for (; ended < byEnd.size() && endsBefore(byEnd.get(ended), starter); ended++) {
                int instant = firstExtraNode + ended;
                graph.add(byEnd.get(ended).number, instant, Reason.REAL_TIME.ordinal());
                if (ended > 0) {
                    graph.add(instant - 1, instant, Reason.ONWARD.ordinal());
                }
            }
            if (ended > 0) {
                graph.add(firstExtraNode + ended - 1, starter.number, Reason.ONWARD.ordinal());
            }
        }
    }

    private boolean endsBefore(Transaction first, Transaction second) {
        return first.confirmedNanos != Transaction.NEVER && first.confirmedNanos + clockErrorNanos < second.beganNanos;
    }

    private List<Transaction> committedBy(Comparator<Transaction> order) {
        return transactions.stream()
                .filter(Transaction::hasCommitted)
                .sorted(order)
                .toList();
    }

    /** Returns the first writer from this position on, passing over values that nobody appended. */
    private int nodeAt(ListHistory list, int position) {
        for (int next = position; next < list.length(); next++) {
            Transaction writer = list.writerAt(next);
            if (writer != null) {
                return writer.number;
            }
        }
        return endOf(list);
    }

    private int endOf(ListHistory list) {
        return transactions.size() + list.number;
    }

    private String explain(List<Graph.Edge> cycle) {
        var text = new StringBuilder("each of these must come before the next:");
        for (Graph.Edge edge : cycle) {
            Reason reason = REASONS[edge.label() % REASONS.length];
            if (reason != Reason.ONWARD) {
                Object list = reason == Reason.REAL_TIME ? "" : lists.get(edge.label() / REASONS.length);
                text.append("\n  ").append(name(edge.from())).append(' ').append(reason.phrase.formatted(list));
            }
        }
        return text.append("\n  the first of them").toString();
    }

    private Object name(int node) {
        return node < transactions.size()
                ? transactions.get(node)
                : history.observations().get(node - firstExtraNode);
    }
}
