package dev.hawser.checker;

import java.io.IOException;
import java.io.Writer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;

/**
 * Writes each transaction's last attempt as an invocation and a completion, one EDN map to a line. Lists are numbered.
 * Elle's processes do one thing at a time, so each transaction borrows a free number, and one that ends unknown keeps it.
 */
final class ElleExport {
    private final History history;
    private final Writer out;
    private final Map<Transaction, Integer> processes = new HashMap<>();
    private final Deque<Integer> freeProcesses = new ArrayDeque<>();
    private int processCount;
    private long index;

    private record Step(long atNanos, String type, Attempt attempt) {}

    ElleExport(History history, Writer out) {
        this.history = history;
        this.out = out;
    }

    void write() throws IOException {
        List<Step> steps = new ArrayList<>();
        for (Transaction transaction : history.transactions()) {
            Attempt attempt = transaction.lastAttempt;
            if (attempt != null && attempt.appends().length + attempt.snapshot().reads().length > 0) {
                steps.add(new Step(transaction.beganNanos, "invoke", attempt));
                steps.add(completion(attempt));
            }
        }
        steps.sort(Comparator.comparingLong(Step::atNanos));
        for (Step step : steps) {
            out.write("{:index %d, :time %d, :type :%s, :process %d, :f :txn, :value %s}\n"
                    .formatted(
                            index++, step.atNanos() - steps.get(0).atNanos(), step.type(), process(step), value(step)));
        }
        out.flush();
    }

    private static Step completion(Attempt attempt) {
        Transaction transaction = attempt.transaction();
        long attemptedNanos = attempt.snapshot().atNanos();
        if (transaction.confirmedNanos != Transaction.NEVER) {
            return new Step(Math.max(attemptedNanos, transaction.confirmedNanos), "ok", attempt);
        }
        Transaction.Answer denial = transaction.denial();
        return denial == null
                ? new Step(attemptedNanos, "info", attempt)
                : new Step(Math.max(attemptedNanos, denial.atNanos()), "fail", attempt);
    }

    private int process(Step step) {
        Transaction transaction = step.attempt().transaction();
        if (step.type().equals("invoke")) {
            int process = freeProcesses.isEmpty() ? processCount++ : freeProcesses.pop();
            processes.put(transaction, process);
            return process;
        }
        int process = Objects.requireNonNull(processes.remove(transaction));
        if (!step.type().equals("info")) {
            freeProcesses.push(process);
        }
        return process;
    }

    private static String value(Step step) {
        var operations = new StringJoiner(" ", "[", "]");
        for (Seen seen : step.attempt().snapshot().reads()) {
            String values =
                    step.type().equals("ok") ? Arrays.toString(seen.values()).replace(",", "") : "nil";
            operations.add("[:r " + seen.list().number + " " + values + "]");
        }
        for (Attempt.Appended append : step.attempt().appends()) {
            operations.add("[:append " + append.list().number + " " + append.value() + "]");
        }
        return operations.toString();
    }
}
