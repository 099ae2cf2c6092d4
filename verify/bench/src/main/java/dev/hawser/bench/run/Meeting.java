package dev.hawser.bench.run;

import dev.hawser.Hawser;
import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.Share;
import dev.hawser.SharedMap;
import dev.hawser.Snapshot;
import dev.hawser.bench.plan.Plan;
import dev.hawser.bench.plan.Timetable;
import dev.hawser.bench.plan.Waits;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Where the parts of a run wait for each other: a share, with a map for each stage in which every part signs. */
final class Meeting {
    private static final Duration LIMIT = Duration.ofMinutes(15);
    private static final int MAX_NAMED_PARTS = 20;

    private final Hawser hawser;
    private final Plan plan;
    private final int part;
    private final Share share;
    private final SharedMap<Integer, String> failures;

    Meeting(Hawser hawser, Plan plan, int part) {
        this.hawser = hawser;
        this.plan = plan;
        this.part = part;
        this.share = hawser.create("bench/runs/" + plan.run());
        this.failures = share.map("failures", Integer.class, String.class);
    }

    /** Signs for a stage, and waits until all parts have. */
    void reach(String stage) {
        SharedMap<Integer, String> signatures = share.map(stage, Integer.class, String.class);
        if (signatures.containsKey(hawser.snapshot(), part)) {
            throw new RunFailedException(
                    "Part " + part + " of run '" + plan.run() + "' has been started before. Choose a new --run.");
        }
        String signature = plan.toString();
        while (!write(signatures, signature)) {
            Waits.until(System.nanoTime() + Timetable.SECOND_NANOS);
        }
        if (!Waits.until(() -> allSigned(signatures), LIMIT)) {
            List<Integer> signed = signatures.keys(hawser.snapshot());
            List<Integer> absent = IntStream.range(0, plan.parts())
                    .filter(other -> !signed.contains(other))
                    .limit(MAX_NAMED_PARTS)
                    .boxed()
                    .toList();
            throw new RunFailedException("Parts " + absent + " did not reach the stage '" + stage + "'.");
        }
        signatures.entries(hawser.snapshot()).forEach((other, theirs) -> {
            if (!theirs.equals(signature)) {
                throw new RunFailedException(
                        "Part " + other + " runs " + theirs + ". Give all parts the same options.");
            }
        });
    }

    /** Tells the other parts not to wait for this one. */
    void abandon(String reason) {
        write(failures, reason);
    }

    private boolean allSigned(SharedMap<Integer, String> signatures) {
        Snapshot view = hawser.snapshot();
        failures.entries(view).forEach((other, reason) -> {
            throw new RunFailedException("Part " + other + " has failed: " + reason);
        });
        return signatures.size(view) == plan.parts();
    }

    /** Returns whether the write is certain to have been made. Making it twice does no harm. */
    private boolean write(SharedMap<Integer, String> map, String text) {
        Outcome<?> outcome = hawser.runAsync(tx -> map.put(tx, part, text)).join();
        if (outcome instanceof Outcome.Refused<?> refused && refused.reason() == RefusalReason.DENIED) {
            throw new RunFailedException(refused.message());
        }
        return outcome instanceof Outcome.Committed;
    }
}
