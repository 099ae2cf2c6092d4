package dev.hawser.audit.client;

import dev.hawser.Hawser;
import dev.hawser.InDoubtException;
import dev.hawser.ShareUnavailableException;
import dev.hawser.Snapshot;
import dev.hawser.TransactionOptions;
import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Result;
import dev.hawser.audit.record.Event.Topic;
import dev.hawser.audit.record.Recorder;
import dev.hawser.audit.record.Step;
import dev.hawser.rig.Waits;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/** The work that takes more than a body: forms that are saved later, and plans that take long to make. */
final class Planner {
    private static final Duration LONG_TURN = Duration.ofSeconds(2);
    private static final Duration LONG_DEADLINE = Duration.ofSeconds(30);

    /** It is under the default deadline, so the judge lets the job fail. */
    private static final Duration SLOW_DEADLINE = Duration.ofSeconds(9);

    private final Hawser hawser;
    private final Clerk clerk;
    private final List<Block> blocks;
    private final Block berth;
    private final Recorder recorder;

    Planner(Hawser hawser, Clerk clerk, List<Block> blocks, Recorder recorder) {
        this.hawser = hawser;
        this.clerk = clerk;
        this.blocks = blocks;
        this.berth = blocks.get(1);
        this.recorder = recorder;
    }

    /** Shows a form, and later saves or deletes it if its version is the same. It runs after a token from another connection. */
    void saveForm(long token, Random dice) {
        Block block = blocks.get(dice.nextInt(blocks.size()));
        Snapshot snapshot = hawser.snapshot();
        Waits.sleepMillis(dice.nextInt(4) == 0 ? dice.nextInt(500) : 20);
        Box shown;
        String version;
        try {
            shown = block.slots().get(snapshot, Block.FORM);
            version = block.slots().version(snapshot, Block.FORM);
        } catch (InDoubtException | ShareUnavailableException e) {
            return;
        }
        Block other = blocks.get(dice.nextInt(blocks.size()));
        boolean deletes = shown != null && dice.nextInt(4) == 0;
        Event.Ended ended =
                clerk.run(TransactionOptions.labelled("SAVE_FORM").after(token), Clerk.USUAL_DEADLINE, calls -> {
                    calls.onlyIf(block, Block.FORM, shown, version);
                    calls.add(other, Step.TALLY, 1);
                    if (deletes) {
                        calls.delete(block, Block.FORM);
                    } else {
                        calls.put(block, Block.FORM, "saved");
                    }
                });
        if (ended.result() == Result.COMMITTED) {
            recorder.add(new Event.Probed(
                    Topic.AFTER,
                    ended.id() + " after " + token,
                    "later",
                    ended.time() > token ? "later" : "at " + ended.time()));
        }
    }

    void planQuickly(Random dice) {
        clerk.run(
                TransactionOptions.labelled(Step.QUICK_JOB), Clerk.USUAL_DEADLINE, calls -> plan(calls, Duration.ZERO));
        Waits.sleepMillis(dice.nextInt(200));
    }

    /** Mostly says that it is long. Now and then it does not, and overruns its turn. */
    void planSlowly(Random dice) {
        Waits.sleepMillis(dice.nextInt(8000));
        if (dice.nextInt(3) == 0) {
            clerk.run(TransactionOptions.labelled(Step.SLOW_JOB), SLOW_DEADLINE, calls -> plan(calls, Step.SLOW_BODY));
        } else {
            Duration thought = Duration.ofMillis(dice.nextInt(1300));
            TransactionOptions options = TransactionOptions.labelled(Step.LONG_JOB)
                    .longRunning(LONG_TURN, tx -> plan(new Calls(tx, "outline"), Duration.ZERO));
            clerk.run(options, LONG_DEADLINE, calls -> plan(calls, thought));
        }
    }

    private void plan(Calls calls, Duration thought) {
        calls.get(berth, Step.BERTH_PLAN);
        Waits.sleep(thought);
        calls.put(berth, Step.BERTH_PLAN, calls.hasLost(berth, Step.BERTH_PLAN) ? "lost" : "planned");
    }
}
