package dev.hawser.checker;

import dev.hawser.checker.Anomaly.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Checks what the cluster says of times and ages against what the reads show. */
final class SnapshotCheck {
    private final History history;
    private final Findings findings;
    private final long clockErrorNanos;

    /** Evidence that by some instant a process's view had reached a time. */
    private record Reached(long atNanos, long time, Object evidence) {}

    SnapshotCheck(History history, Findings findings, long clockErrorNanos) {
        this.history = history;
        this.findings = findings;
        this.clockErrorNanos = clockErrorNanos;
    }

    void run() {
        history.lists().forEach(this::checkTimesRise);
        history.transactions().forEach(this::checkReadsHoldAtCommit);
        for (Observation observation : history.observations()) {
            for (Seen seen : observation.reads()) {
                if (seen.isPrefix()) {
                    checkExactlyUpToItsTime(observation, seen);
                    checkAge(observation, seen);
                }
            }
        }
        checkViewsAdvance();
    }

    private void checkTimesRise(ListHistory list) {
        for (int position = 0; position < list.length(); position++) {
            Transaction writer = list.writerAt(position);
            Transaction later = list.earliestBeyond(position + 1);
            if (writer != null && later != null && later != writer && later.time <= writer.time) {
                findings.add(Kind.MISORDERED_TIMES, "in %s, %s comes after %s", list, later, writer);
            }
        }
    }

    private void checkReadsHoldAtCommit(Transaction reader) {
        if (!reader.hasTime() || reader.lastAttempt == null) {
            return;
        }
        Observation snapshot = reader.lastAttempt.snapshot();
        for (Seen seen : snapshot.reads()) {
            Transaction missed = seen.isPrefix() ? seen.list().earliestBeyond(seen.length()) : null;
            if (missed != null && missed != reader && missed.time <= reader.time && missed.time > snapshot.time()) {
                findings.add(Kind.MISORDERED_TIMES, "%s read %s, which %s had changed by then", reader, seen, missed);
            }
        }
    }

    private void checkExactlyUpToItsTime(Observation observation, Seen seen) {
        Transaction newest = seen.list().writerAt(seen.length() - 1);
        if (newest != null && newest.time > observation.time()) {
            findings.add(observation.kindWhenTorn(), "%s has %s, from the later %s", observation, seen, newest);
        }
        Transaction missed = seen.list().earliestBeyond(seen.length());
        if (missed != null && missed.time <= observation.time()) {
            findings.add(observation.kindWhenTorn(), "%s has %s, without the earlier %s", observation, seen, missed);
        }
    }

    private void checkAge(Observation view, Seen seen) {
        Transaction missed = seen.list().firstConfirmedBeyond(seen.length());
        if (missed == null || view.ageNanos() == Observation.NO_AGE) {
            return;
        }
        long trueAgeNanos = view.atNanos() - missed.confirmedNanos;
        if (trueAgeNanos - clockErrorNanos > view.ageNanos()) {
            findings.add(
                    Kind.UNDERSTATED_AGE,
                    "%s gave its age as %,d ns, but has %s, without %s that was confirmed %,d ns before",
                    view,
                    view.ageNanos(),
                    seen,
                    missed,
                    trueAgeNanos);
        }
    }

    private void checkViewsAdvance() {
        Map<String, List<Reached>> reached = new HashMap<>();
        Map<String, List<Observation>> observed = new LinkedHashMap<>();
        for (Observation observation : history.observations()) {
            of(observed, observation.process()).add(observation);
            of(reached, observation.process()).add(new Reached(observation.atNanos(), observation.time(), observation));
        }
        for (Transaction transaction : history.transactions()) {
            for (Transaction.Answer answer : transaction.answers) {
                if (answer.inView()) {
                    of(reached, answer.process()).add(new Reached(answer.atNanos(), answer.time(), transaction));
                }
            }
        }
        observed.forEach((process, observations) -> checkViewAdvances(observations, of(reached, process)));
    }

    private void checkViewAdvances(List<Observation> observations, List<Reached> reached) {
        observations.sort(Comparator.comparingLong(Observation::askedNanos));
        reached.sort(Comparator.comparingLong(Reached::atNanos));
        Reached highest = null;
        int next = 0;
        for (Observation observation : observations) {
            for (; next < reached.size() && reached.get(next).atNanos() < observation.askedNanos(); next++) {
                if (highest == null || reached.get(next).time() > highest.time()) {
                    highest = reached.get(next);
                }
            }
            if (highest != null && observation.time() < highest.time()) {
                findings.add(
                        Kind.BACKWARD_VIEW, "%s came after its process had seen %s", observation, highest.evidence());
            }
        }
    }

    private static <T> List<T> of(Map<String, List<T>> byProcess, String process) {
        return byProcess.computeIfAbsent(process, unused -> new ArrayList<>());
    }
}
