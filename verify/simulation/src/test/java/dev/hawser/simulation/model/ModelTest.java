package dev.hawser.simulation.model;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.TransactionId;
import java.util.List;
import org.junit.jupiter.api.Test;

class ModelTest {
    private final Model model = new Model();
    private final MapSubject map = new MapSubject("yard");

    @Test
    void acceptsIncrementsInTheOrderOfTheirTimes() {
        model.committed(increment(10, 2), 20, 0, 0);
        model.committed(increment(0, 1), 10, 0, 0);
        model.viewed("console", map, 15, "{0=Cell[value=1, colour=0]}");

        model.check();
    }

    @Test
    void findsALostUpdate() {
        model.committed(increment(0, 1), 10, 0, 0);
        model.committed(increment(0, 1), 20, 0, 0);

        assertThatThrownBy(model::check).hasMessageContaining("replay DIFFERS");
    }

    @Test
    void findsAViewAndAnAttemptThatMissACommit() {
        model.committed(increment(0, 1), 10, 0, 0);
        model.attempted(increment(10, 1));
        assertThatThrownBy(model::check).hasMessageContaining("did not read its snapshot");

        var other = new Model();
        other.committed(increment(0, 1), 10, 0, 0);
        other.viewed("console", map, 10, "{}");
        assertThatThrownBy(other::check).hasMessageContaining("console saw {}");
    }

    @Test
    void findsAReadOnlyCommitThatMissesWhatWasConfirmedBeforeIt() {
        model.committed(increment(0, 1), 10, 100, 200);
        model.committed(attempt(5, new Step<>(map.readAll(), "{}")), 5, 300, 400);

        assertThatThrownBy(model::check).hasMessageContaining("missed a commit");
    }

    @Test
    void acceptsAReadOnlyCommitThatMissesOnlyWhatItDidNotRead() {
        model.committed(increment(0, 1), 10, 100, 200);
        model.committed(attempt(5, new Step<>(new MapSubject("berth").readAll(), "{}")), 5, 300, 400);

        model.check();
    }

    @Test
    void findsBlindWritesOrderedAgainstRealTime() {
        var queue = new QueueSubject("yard");
        model.committed(attempt(0, new Step<>(queue.enqueue(1), "done")), 20, 100, 200);
        model.committed(attempt(0, new Step<>(queue.enqueue(2), "done")), 10, 300, 400);

        assertThatThrownBy(model::checkOrderOfTimes).hasMessageContaining("which had been confirmed");
    }

    @Test
    void findsUnrelatedWritersOrderedAgainstRealTime() {
        model.committed(increment(0, 1), 20, 100, 200);
        model.committed(attempt(0, new Step<>(new QueueSubject("berth").enqueue(1), "done")), 10, 300, 400);

        assertThatThrownBy(model::checkOrderOfTimes).hasMessageContaining("has no later time");
    }

    @Test
    void findsAnAbortForAGuardThatNeverFailed() {
        model.rejected(increment(0, 1), 0);

        assertThatThrownBy(model::check).hasMessageContaining("never failed");
    }

    private Model.Attempt increment(long snapshotTime, long result) {
        return attempt(snapshotTime, new Step<>(map.increment(0), new MapSubject.Cell(result, 0).toString()));
    }

    private static Model.Attempt attempt(long snapshotTime, Step<?> step) {
        return new Model.Attempt(new TransactionId(0, 1, snapshotTime), snapshotTime, List.of(step));
    }
}
