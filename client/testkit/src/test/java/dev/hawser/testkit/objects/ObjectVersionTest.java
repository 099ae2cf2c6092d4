package dev.hawser.testkit.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.AbortReason;
import dev.hawser.Outcome;
import dev.hawser.SharedMap;
import dev.hawser.TransactionOptions;
import dev.hawser.Update;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

@SuppressWarnings("NullAway.Init")
class ObjectVersionTest extends TwoProcesses {
    record Box(String owner) {}

    record NewerBox(String owner, boolean hazmat) {}

    private SharedMap<String, Box> boxes;
    private @Nullable String shown;

    @BeforeEach
    void showAForm() throws Exception {
        boxes = yard.map("boxes", Box.class);
        us.run(tx -> boxes.put(tx, "a", new Box("Acme")));
        shown = boxes.version(us.snapshot(), "a");
    }

    /** The TypeScript client's test expects the same text for the same object. */
    @Test
    void aVersionIsTheSameInEveryProcess() throws Exception {
        String theirs = them.transact(tx -> boxes.version(tx, "a"));

        assertThat(theirs).isEqualTo(shown).isEqualTo("84a829409b3f7b76bc568037ac5406f0");
    }

    @Test
    void ofTwoSavesOfOneFormOnlyTheFirstCommits() {
        assertThat(save(shown, "Bolt")).isInstanceOf(Outcome.Committed.class);
        assertAborted(save(shown, "Cord"), AbortReason.GUARD_FAILED);

        assertThat(boxes.get(us.snapshot(), "a")).isEqualTo(new Box("Bolt"));
    }

    @Test
    void aChangeThatTheCopyHasNotSeenFailsTheGuardEvenInAnUnknownField() {
        record OlderBox(String owner) {}
        Outcome<?> outcome = race(
                tx -> {
                    boxes.onlyIfVersion(tx, "a", shown);
                    yard.map("boxes", OlderBox.class).delete(tx, "a");
                },
                tx -> yard.map("boxes", NewerBox.class).update(tx, "a", Update.set("hazmat", true)));

        assertAborted(outcome, AbortReason.GUARD_FAILED);
    }

    @Test
    void aVersionThatIsNewerThanTheCopyPasses() throws Exception {
        us.run(tx -> boxes.put(tx, "a", new Box("Older")));

        assertConflict(
                tx -> {
                    boxes.onlyIfVersion(tx, "a", shown);
                    boxes.delete(tx, "a");
                },
                tx -> boxes.put(tx, "a", new Box("Acme")));
    }

    @Test
    void noVersionStandsForNoEntry() throws Exception {
        assertAborted(save(null, "Bolt"), AbortReason.GUARD_FAILED);
        us.run(tx -> boxes.delete(tx, "a"));

        assertThat(boxes.version(us.snapshot(), "a")).isNull();
        assertAborted(save(shown, "Bolt"), AbortReason.GUARD_FAILED);
        assertThat(save(null, "Bolt")).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void aTransactionKnowsTheVersionThatItLeavesAndIsGuardedByTheOneThatItFound() throws Exception {
        String left = us.transact(tx -> {
            boxes.put(tx, "a", new Box("Bolt"));
            boxes.onlyIfVersion(tx, "a", shown);
            return boxes.version(tx, "a");
        });

        assertThat(left).isNotEqualTo(shown).isEqualTo(boxes.version(us.snapshot(), "a"));
    }

    private Outcome<?> save(@Nullable String version, String owner) {
        return us.tryTransact(TransactionOptions.DEFAULT, tx -> {
            boxes.onlyIfVersion(tx, "a", version);
            boxes.put(tx, "a", new Box(owner));
            return true;
        });
    }
}
