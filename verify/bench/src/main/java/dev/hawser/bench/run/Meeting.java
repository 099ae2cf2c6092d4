package dev.hawser.bench.run;

import dev.hawser.Hawser;
import dev.hawser.HawserException;
import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.Share;
import dev.hawser.SharedMap;
import dev.hawser.Snapshot;
import dev.hawser.bench.measure.Json;
import dev.hawser.bench.plan.Plan;
import dev.hawser.bench.plan.Timetable;
import dev.hawser.bench.plan.Waits;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;

/** Where the parts of a run wait for each other: a share, with a map for each stage in which every part signs. */
public final class Meeting {
    private static final Duration LIMIT = Duration.ofMinutes(15);

    /** The stages, in order. */
    public enum Stage {
        /** The data is there, and the leaders are where they belong. */
        LOADED,
        /** Every process has opened its shares. */
        READY,
        /** The load is about to start. */
        STARTING,
        /** Every outcome is known. */
        DRAINED,
        /** The cluster is no longer needed. */
        FINISHED;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private final Hawser hawser;
    private final Share share;
    private final SharedMap<Integer, String> failures;

    public Meeting(Hawser hawser, String run) {
        this.hawser = hawser;
        this.share = hawser.create("bench/runs/" + run);
        this.failures = share.map("failures", Integer.class, String.class);
    }

    /** Returns what a part calls at each stage. It signs, and except at the last stage waits until all parts have. */
    Consumer<Stage> attendedBy(Plan plan, int part) {
        return stage -> {
            sign(stage, plan, part);
            if (stage != Stage.FINISHED) {
                await(stage);
            }
        };
    }

    /** Waits until all parts have signed for a stage, and returns their plan. */
    public Plan await(Stage stage) {
        SharedMap<Integer, String> signatures = signaturesOf(stage);
        if (!Waits.until(() -> allSigned(signatures), LIMIT)) {
            throw new RunFailedException(
                    "Only parts " + signatures.keys(hawser.snapshot()) + " reached the stage '" + stage + "'.");
        }
        return planIn(signatures.entries(hawser.snapshot()));
    }

    /** Tells the other parts not to wait for this one. */
    void abandon(int part, String reason) {
        write(failures, part, reason);
    }

    private void sign(Stage stage, Plan plan, int part) {
        SharedMap<Integer, String> signatures = signaturesOf(stage);
        if (signatures.containsKey(hawser.snapshot(), part)) {
            throw new RunFailedException(
                    "Part " + part + " of run '" + plan.run() + "' has been started before. Choose a new --run.");
        }
        while (!write(signatures, part, Json.write(plan))) {
            Waits.until(System.nanoTime() + Timetable.SECOND_NANOS);
        }
    }

    private SharedMap<Integer, String> signaturesOf(Stage stage) {
        return share.map(stage.toString(), Integer.class, String.class);
    }

    private boolean allSigned(SharedMap<Integer, String> signatures) {
        Map<Integer, String> signed;
        try {
            Snapshot view = hawser.snapshot();
            failures.entries(view).forEach((other, reason) -> {
                throw new RunFailedException("Part " + other + " has failed: " + reason);
            });
            signed = signatures.entries(view);
        } catch (HawserException unreadable) {
            // A fault may have struck this share's group.
            return false;
        }
        return !signed.isEmpty() && signed.size() == planIn(signed).parts();
    }

    private static Plan planIn(Map<Integer, String> signatures) {
        var plans = signatures.values().stream().distinct().toList();
        if (plans.size() > 1) {
            throw new RunFailedException("The parts run " + plans + ". Give all parts the same options.");
        }
        return Json.read(plans.get(0), Plan.class);
    }

    /** Returns whether the write is certain to have been made. Making it twice does no harm. */
    private boolean write(SharedMap<Integer, String> map, int part, String text) {
        Outcome<?> outcome = hawser.runAsync(tx -> map.put(tx, part, text)).join();
        if (outcome instanceof Outcome.Refused<?> refused && refused.reason() == RefusalReason.DENIED) {
            throw new RunFailedException(refused.message());
        }
        return outcome instanceof Outcome.Committed;
    }
}
