package dev.hawser.checker;

import static dev.hawser.checker.history.Fate.ABORTED;
import static dev.hawser.checker.history.Fate.COMMITTED;
import static dev.hawser.checker.history.Fate.EXPIRED;
import static dev.hawser.checker.history.Fate.REFUSED;
import static dev.hawser.checker.history.Fate.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.checker.Anomaly.Kind;
import java.io.IOException;
import java.io.StringWriter;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class CheckerTest {
    private final Story story = new Story();

    @Test
    void acceptsRerunsUnknownsStaleViewsAndCatchUps() {
        story.catchUp(0, "x=", "y=").commit("a", 10, "x=", "x+1", "y+1");
        story.begin("b")
                .attempt("b", 5, "x=", "x+2")
                .attempt("b", 10, "x=1", "x+3")
                .end("b", UNKNOWN, 0);
        story.resolve("b", COMMITTED, 20).resolve("b", EXPIRED, 0);
        story.begin("c").attempt("c", 20, "y=1", "y+4");
        story.view(10, "x=1", "y=1").deliver(20, "a:xy b:x", "x=1,3", "y=1").settle("x=1,3", "y=1");

        assertThat(story.report()).isEqualTo(new Report(List.of(), 0, 3, 2, 1, 7));
    }

    @Test
    void acceptsAViewThatOrdersUnrelatedCommitsAgainstRealTime() {
        story.commit("a", 20, "x+1").commit("b", 10, "y+1").view(15, "x=", "y=1");

        assertThat(story.anomalies()).isEmpty();
    }

    @Test
    void findsWriteSkewWithoutKnowingAnyTime() {
        story.begin("a").begin("b").attempt("a", 0, "x=", "y+1").attempt("b", 0, "y=", "x+1");
        story.settle("x=1", "y=1");

        assertThat(story.report().anomalies()).containsExactly(new Anomaly(Kind.CYCLE, """
                each of these must come before the next:
                  a (p) read yard:x without the append of
                  b (p) read yard:y without the append of
                  the first of them"""));
    }

    @Test
    void findsALostUpdateThatNobodyReadAfterwards() {
        story.begin("a").begin("b").attempt("a", 0, "x=", "x+1").attempt("b", 0, "x=", "x+2");
        story.end("a", COMMITTED, 10).end("b", COMMITTED, 20);

        assertThat(story.anomalies()).contains(Kind.CYCLE, Kind.MISORDERED_TIMES);
    }

    @Test
    void findsAStaleReadOnlyCommitUnlessTheClocksExplainIt() {
        story.commit("a", 10, "x+1").commit("b", 20, "y+1").commit("c", 5, "x=");

        assertThat(story.anomalies()).containsExactly(Kind.CYCLE);
        assertThat(story.report().toString()).contains("a (p, time 10) was confirmed before the start of");
        assertThat(story.toldTo(new Checker(Duration.ofNanos(100))).check().isClean())
                .isTrue();
    }

    @Test
    void findsAViewWithHalfACommitOfUnknownTime() {
        story.begin("a").attempt("a", 0, "x+1", "y+1").view(10, "x=1", "y=");

        assertThat(story.anomalies()).containsExactly(Kind.TORN_VIEW);
    }

    @Test
    void findsViewsThatAreNotTheCommitsUpToTheirTime() {
        assertThat(new Story().commit("a", 10, "x+1").view(10, "x=").anomalies())
                .containsExactly(Kind.TORN_VIEW);
        assertThat(new Story().commit("a", 10, "x+1").view(9, "x=1").anomalies())
                .containsExactly(Kind.TORN_VIEW);
    }

    @Test
    void findsAnInconsistentSnapshotInAnAttemptThatAborts() {
        story.commit("a", 10, "x+1", "y+1")
                .begin("b")
                .attempt("b", 10, "x=1", "y=")
                .end("b", ABORTED, 0);

        assertThat(story.anomalies()).containsExactly(Kind.INCONSISTENT_SNAPSHOT);
    }

    @Test
    void findsAViewThatGoesBackwards() {
        story.commit("a", 10, "x+1").view(10, "x=1").view(9, "x=");

        assertThat(story.anomalies()).containsExactly(Kind.BACKWARD_VIEW);
    }

    @Test
    void findsAViewWithoutTheProcessOwnCommit() {
        story.begin("a").attempt("a", 0, "x+1").endInView("a", 10).view(9, "x=");

        assertThat(story.anomalies()).containsExactly(Kind.BACKWARD_VIEW);
    }

    @Test
    void findsEffectsOfWhatWasAbortedOrRefused() {
        story.begin("a").attempt("a", 0, "x+1").end("a", ABORTED, 0).view(10, "x=1");
        story.begin("b").attempt("b", 0, "y+1").end("b", REFUSED, 0).settle("y=1");

        assertThat(story.anomalies()).containsExactly(Kind.ABORTED_READ, Kind.REFUSED_BUT_APPLIED);
    }

    @Test
    void findsACommitThatWasLostInOneShare() {
        story.begin("a").attempt("a", 0, "x+1", "y+1").settle("x=1", "y=");

        assertThat(story.anomalies()).containsExactly(Kind.LOST_COMMIT);
    }

    @Test
    void findsACommitThatWasSeenAndThenLost() {
        story.commit("a", 10, "x+1").view(10, "x=1").settle("x=");

        assertThat(story.anomalies()).containsExactly(Kind.LOST_COMMIT);
    }

    @Test
    void findsAnAttemptAppliedTwice() {
        assertThat(story.commit("a", 10, "x+1").settle("x=1,1").anomalies()).containsExactly(Kind.DOUBLED_COMMIT);
    }

    @Test
    void findsTwoAttemptsOfOneTransactionApplied() {
        story.begin("a")
                .attempt("a", 0, "x+1")
                .attempt("a", 0, "x+2")
                .end("a", COMMITTED, 10)
                .settle("x=1,2");

        assertThat(story.anomalies()).containsExactly(Kind.DOUBLED_COMMIT);
    }

    @Test
    void findsResolutionsThatDisagree() {
        story.commit("a", 10, "x+1")
                .resolve("a", ABORTED, 0)
                .commit("b", 20, "y+1")
                .resolve("b", COMMITTED, 21);

        assertThat(story.report().anomalies())
                .extracting(Anomaly::kind)
                .containsExactly(Kind.DISAGREEING_OUTCOMES, Kind.DISAGREEING_OUTCOMES);
    }

    @Test
    void findsDivergentAndInventedValues() {
        story.commit("a", 10, "x+1").view(10, "x=1").settle("x=2", "y=7");

        assertThat(story.anomalies()).containsExactly(Kind.DIVERGENT_READ, Kind.GARBAGE_READ);
    }

    @Test
    void findsAnAgeThatUnderstates() {
        assertThat(new Story().commit("a", 10, "x+1").viewAged(20, 5, "x=").anomalies())
                .isEmpty();
        assertThat(new Story().commit("a", 10, "x+1").viewAged(19, 5, "x=").anomalies())
                .containsExactly(Kind.UNDERSTATED_AGE);
    }

    @Test
    void findsWatchersThatMissSplitReorderOrRepeatCommits() {
        assertThat(twoCommits().deliver(20, "a:xy", "x=1,2").anomalies()).containsExactly(Kind.WATCHER_MISSED_COMMIT);
        assertThat(twoCommits().deliver(20, "a:x b:x", "x=1,2").anomalies()).containsExactly(Kind.WATCHER_SPLIT_COMMIT);
        assertThat(twoCommits().deliver(20, "b:x a:xy", "x=1,2").anomalies()).contains(Kind.WATCHER_REORDERED_COMMIT);
        assertThat(twoCommits().deliver(10, "a:xy", "x=1").deliver(10, "a:xy").anomalies())
                .containsExactly(Kind.WATCHER_REORDERED_COMMIT);
    }

    @Test
    void judgesALongHistoryWithoutRunningOutOfStack() {
        for (int i = 1; i <= 100_000; i++) {
            story.commit("t" + i, i, "x+" + i);
        }

        assertThat(story.anomalies()).isEmpty();
        assertThat(story.commit("stale", 0, "x=").anomalies()).containsExactly(Kind.CYCLE);
    }

    @Test
    void exportsForElle() throws IOException {
        story.begin("a")
                .begin("b")
                .attempt("a", 0, "x=", "x+1")
                .attempt("b", 0, "x+2")
                .end("a", COMMITTED, 10);
        story.begin("c").attempt("c", 10, "x=1").end("c", ABORTED, 0).commit("d", 20, "x=1");
        var edn = new StringWriter();

        story.toldTo(new Checker()).writeElle(edn);

        assertThat(edn.toString()).isEqualTo("""
                {:index 0, :time 0, :type :invoke, :process 0, :f :txn, :value [[:r 0 nil] [:append 0 1]]}
                {:index 1, :time 10, :type :invoke, :process 1, :f :txn, :value [[:append 0 2]]}
                {:index 2, :time 30, :type :info, :process 1, :f :txn, :value [[:append 0 2]]}
                {:index 3, :time 40, :type :ok, :process 0, :f :txn, :value [[:r 0 []] [:append 0 1]]}
                {:index 4, :time 50, :type :invoke, :process 0, :f :txn, :value [[:r 0 nil]]}
                {:index 5, :time 70, :type :fail, :process 0, :f :txn, :value [[:r 0 nil]]}
                {:index 6, :time 80, :type :invoke, :process 0, :f :txn, :value [[:r 0 nil]]}
                {:index 7, :time 100, :type :ok, :process 0, :f :txn, :value [[:r 0 [1]]]}
                """);
    }

    private static Story twoCommits() {
        return new Story().catchUp(0, "x=", "y=").commit("a", 10, "x+1", "y+1").commit("b", 20, "x+2");
    }
}
