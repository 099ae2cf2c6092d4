package dev.hawser.audit.judge;

import static dev.hawser.audit.judge.Story.nanos;
import static dev.hawser.audit.judge.Story.step;
import static dev.hawser.audit.judge.Story.view;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Condition;
import dev.hawser.audit.record.Event.Occasion;
import dev.hawser.audit.record.Event.Result;
import dev.hawser.audit.record.Step;
import dev.hawser.audit.record.Step.Verb;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** For each promise, a story that keeps it, and the same story with one fact changed. */
class DoctoredRecordTest {
    private static final Step READ_C0 = step(Verb.GET, "s0", "C0@stock");
    private static final Step READ_NONE = step(Verb.GET, "s0", "");
    private static final Step TAKE_C0 = step(Verb.DELETE, "s0", "");
    private static final Step NOTE = step(Verb.PUT, "note", "seen@b");
    private static final Event.Told ON_TIME = new Event.Told("a", 20, 20, false);
    private static final int SHIP = 100;
    private static final Step VISIT = new Step(Verb.ADD, SHIP, Step.TALLY, "1");
    private static final Event.Deleted SHIP_DELETED = new Event.Deleted(SHIP, nanos(4), nanos(5));
    private static final Step IF_C0 = step(Verb.ONLY_IF, "s0", "C0@stock");
    private static final Set<Integer> PORT = Set.of(0, 1, 2, 3, 4, 5);
    private static final long SETTLED = 2_000_030;
    private static final Event.Told LATE = new Event.Told("a", 20, SETTLED, true);

    @ParameterizedTest
    @EnumSource
    void theHonestStoryExercisesThePromiseAndBreaksNone(Promise promise) {
        Verdict verdict = story(promise, false).judge();

        assertThat(verdict.broken()).as(verdict.toString()).isEmpty();
        assertThat(verdict.exercised(promise)).isPositive();
    }

    @ParameterizedTest
    @EnumSource
    void theDoctoredStoryBreaksIt(Promise promise) {
        assertThat(story(promise, true).judge().broken()).contains(promise);
    }

    @Test
    void aRecordWithoutAFinalStateProvesNothing() {
        assertThat(Judge.judge(List.of()).broken()).containsExactly(Promise.NEVER_LOST);
    }

    @Test
    void aReadMayIgnoreAWriteThatChangedNothing() {
        Story story = new Story()
                .commit("a", 3, 10, 20, step(Verb.MOVE_AFTER, "j1", "j0"))
                .commit("b", 4, 10, 10, step(Verb.ORDER, "", ""));

        assertThat(story.judge().broken()).isEmpty();
    }

    @Test
    void aWatcherMayNotBeToldTwice() {
        assertThat(taken().watch(List.of(ON_TIME, ON_TIME), Set.of("0/s0"))
                        .judge()
                        .broken())
                .containsExactly(Promise.WATCHED_COMMITS);
    }

    @Test
    void aCommitMayBeLateOnlyIfTheSnapshotsMeanwhileHadItInDoubt() {
        assertThat(toldAfterADoubt(LATE, Set.of(1)).judge().broken()).contains(Promise.LATE_COMMITS);
        assertThat(toldAfterADoubt(LATE, Set.of()).judge().broken()).contains(Promise.LATE_COMMITS);
    }

    @Test
    void anUnavailableShareDoesNotExcuseSilenceAboutACommitInAShareThatIsHeld() {
        var lacksShare1 = new Event.Viewed(
                Story.CLIENT, Occasion.WATCHED, nanos(5), nanos(5), 0, 25, Set.of(0), Set.of(), Set.of(1), List.of());
        Story story = new Story()
                .commit("a", 3, 10, 20, READ_C0, TAKE_C0, receipt(1, "a"))
                .add(new Event.Delivered(view(Occasion.WATCHED, 2, 0, 10), true, List.of(), Set.of(), Set.of()))
                .add(new Event.Delivered(lacksShare1, false, List.of(), Set.of("0/s0"), Set.of()));

        assertThat(story.judge().broken()).contains(Promise.WATCHED_COMMITS);
    }

    @Test
    void aCommitThatWasTooQuickToBeParkedMayNotBeLateEvenIfNobodyLookedMeanwhile() {
        Story story = taken().add(
                        new Event.Delivered(view(Occasion.WATCHED, 2, 0, 10), true, List.of(), Set.of(), Set.of()))
                .add(new Event.Delivered(
                        view(Occasion.WATCHED, 9, 0, 30),
                        false,
                        List.of(new Event.Told("a", 20, 30, true)),
                        Set.of("0/s0"),
                        Set.of()));

        assertThat(story.judge().broken()).containsExactly(Promise.LATE_COMMITS);
    }

    @Test
    void aLateCommitMayPassNeitherAsANewOneNorAsOneThatWasVisibleAllAlong() {
        assertThat(toldAfterADoubt(new Event.Told("a", SETTLED, SETTLED, false), Set.of(0))
                        .judge()
                        .broken())
                .containsExactly(Promise.WATCHED_COMMITS, Promise.LATE_COMMITS);
        assertThat(toldAfterADoubt(ON_TIME, Set.of(0)).judge().broken()).containsExactly(Promise.WATCHED_COMMITS);
    }

    @Test
    void unrelatedCommitsComeInTheOrderInWhichTheyBecameVisible() {
        Story story = taken().commit("b", 3, 10, 15, NOTE)
                .watch(List.of(ON_TIME, new Event.Told("b", 15, 15, false)), Set.of("0/s0"));

        assertThat(story.judge().broken()).containsExactly(Promise.WATCHED_COMMITS);
    }

    @Test
    void aUseOfASharedIdMayNotCommitInPart() {
        assertThat(rivals(Result.UNKNOWN, List.of(receipt(0, "a"))).judge().broken())
                .contains(Promise.ONE_USE);
    }

    @Test
    void aUseThatWasRefusedMayNotBeTheOneThatCommitted() {
        assertThat(rivals(Result.REFUSED, List.of(receipt(2, "b"))).judge().broken())
                .contains(Promise.ONE_USE);
        assertThat(rivals(Result.UNKNOWN, List.of(receipt(2, "b"))).judge().broken())
                .isEmpty();
    }

    @Test
    void theOnlyUseOfAnIdMayNotBeRefusedAsASecond() {
        Story story = new Story()
                .begin("x#a", 3, 10)
                .add(new Event.Ended("x#a", nanos(4), Result.REFUSED, "INVALID: it has been used", 0, false, 0));

        assertThat(story.judge().broken()).containsExactly(Promise.ONE_USE);
    }

    @Test
    void aUseThatLosesItsIdIsNotToldThatSomebodyResolvedIt() {
        Story story = new Story()
                .begin("x#a", 3, 10)
                .add(new Event.Ended("x#a", nanos(4), Result.ABORTED, "FENCED", 0, false, 0));

        assertThat(story.judge().broken()).containsExactly(Promise.ONE_USE);
    }

    @Test
    void aProcessThatKnowsItIsCutOffMayNotSayUnknown() {
        Story story = new Story()
                .span(Condition.CLIENT_CUT_OFF, 2, 5)
                .add(new Event.Began("a", Story.CLIENT, "job", nanos(3), nanos(1), true))
                .end("a", 4, Result.UNKNOWN);

        assertThat(story.judge().broken()).contains(Promise.CUT_OFF_REFUSED);
    }

    @Test
    void aSaveMayBeTurnedDownOnlyIfItsObjectChanged() {
        var turnedDown = new Event.Ended("b", nanos(4), Result.ABORTED, "GUARD_FAILED", 0, false, 0);

        assertThat(new Story().begin("b", 3, 10, IF_C0).add(turnedDown).judge().broken())
                .containsExactly(Promise.VERSIONS);
        assertThat(new Story()
                        .commit("a", 3, 10, 20, IF_C0, TAKE_C0)
                        .begin("b", 3, 10, IF_C0)
                        .add(turnedDown)
                        .judge()
                        .broken())
                .isEmpty();
    }

    @Test
    void aRunThatWasToldThatItHadLostMayNotCommit() {
        assertThat(new Story()
                        .commit("a", 3, 10, 20, step(Verb.LOST, "s0", ""))
                        .judge()
                        .broken())
                .containsExactly(Promise.LONG_RUNNING);
    }

    @Test
    void aShipMayNeitherLeaveWithoutAWordNorComeBackNorStayForEver() {
        assertThat(watchedShip().call(6, 20, false, Set.of(0), Set.of()).judge().broken())
                .containsExactly(Promise.TOLD_OF_DELETION);
        assertThat(watchedShip()
                        .call(6, 20, false, Set.of(0), Set.of(), SHIP)
                        .call(7, 21, true, Set.of(0, SHIP), Set.of())
                        .judge()
                        .broken())
                .containsExactly(Promise.TOLD_OF_DELETION);
        assertThat(watchedShip().span(Condition.RECOVERY, 0, 9).judge().broken())
                .containsExactly(Promise.TOLD_OF_DELETION);
    }

    @Test
    void aWatcherHearsOfTheLastCommitsOfADeletedShareButNotOfAnUnavailableOne() {
        assertThat(watchedShip()
                        .commit("a", 3, 10, 20, VISIT)
                        .call(6, 30, false, Set.of(0), Set.of(), SHIP)
                        .judge()
                        .broken())
                .containsExactly(Promise.WATCHED_COMMITS);
        assertThat(watchedShip()
                        .commit("a", 3, 10, 20, VISIT)
                        .call(6, 30, false, Set.of(0), Set.of(SHIP))
                        .judge()
                        .broken())
                .isEmpty();
    }

    @Test
    void aWatcherWhoseViewNeverReachedThoseCommitsGetsACatchUp() {
        for (boolean catchUp : List.of(false, true)) {
            Story story = watchedShip().commit("a", 3, 10, 20, VISIT).call(6, 10, catchUp, Set.of(0), Set.of(), SHIP);

            assertThat(story.judge().broken().contains(Promise.WATCHED_COMMITS)).isEqualTo(!catchUp);
        }
    }

    @Test
    void aBackupMayLackNeitherAConfirmedCommitNorAShareThatWasInUse() {
        Story visited = new Story().commit("a", 3, 10, 20, VISIT).commit("b", 6, 20, 30, VISIT);

        assertThat(taken().add(view(Occasion.RESTORED, 5, 5, 19, READ_C0))
                        .judge()
                        .broken())
                .containsExactly(Promise.BACKUP);
        assertThat(visited.add(view(Occasion.RESTORED, 5, 5, 25)).judge().broken())
                .containsExactly(Promise.BACKUP);
    }

    @Test
    void onlyABodyThatBeganInTimeMayKeepItsCallPastTheDeadline() {
        assertThat(new Story()
                        .job(Step.SLOW_JOB, 3, Result.REFUSED, 14.9)
                        .judge()
                        .broken())
                .isEmpty();
        assertThat(new Story()
                        .job(Step.SLOW_JOB, 3, Result.REFUSED, 17.1)
                        .judge()
                        .broken())
                .containsExactly(Promise.DEADLINE);
    }

    @Test
    void noCallMayBeRefusedAsOverloadOverFiveSecondsAfterAnOutage() {
        assertThat(refused(waiting(afterAnOutage()), "OVERLOADED", 16)).containsExactly(Promise.CALM);
        assertThat(refused(waiting(afterAnOutage()), "OVERLOADED", 17.1)).containsExactly(Promise.CALM);
        assertThat(refused(afterAnOutage(), "OVERLOADED", 16)).containsExactly(Promise.CALM);
        assertThat(refused(waiting(new Story().span(Condition.FAULT, 2, 10)), "OVERLOADED", 16))
                .containsExactly(Promise.CALM);
    }

    @Test
    void aShareThatIsBackMayNotBeUnavailableEvenToAProcessThatHasJustWoken() {
        var frozen = new Event.Paused("c0", nanos(8), nanos(16));

        assertThat(refused(afterAnOutage().add(frozen), "UNAVAILABLE", 17)).containsExactly(Promise.CALM);
        assertThat(refused(afterAnOutage().add(frozen), "UNAVAILABLE", 18)).containsExactly(Promise.CALM);
        assertThat(refused(afterAnOutage(), "UNAVAILABLE", 17)).containsExactly(Promise.CALM);
    }

    /** A share is unavailable in a fault that ends at second 10, and the view is whole again half a second later. */
    private static Story afterAnOutage() {
        return new Story()
                .span(Condition.FAULT, 2, 10)
                .add(view(Occasion.LATEST, 6, 0, 10, Set.of(0), Set.of(1)))
                .attempt("during", 7, Result.REFUSED, "UNAVAILABLE", 7.1)
                .add(view(Occasion.LATEST, 10.5, 10.2, 10, Set.of(0, 1), Set.of()));
    }

    private static Story waiting(Story story) {
        return story.attempt("older", 15.5, Result.THREW, "", 19);
    }

    private static Set<Promise> refused(Story story, String reason, double at) {
        return story.span(Condition.FAULTS_KNOWN, 2, 30)
                .attempt("late", at - 0.1, Result.REFUSED, reason, at)
                .judge()
                .broken();
    }

    /** The watcher has seen a ship at time 10, which is deleted from second 4 to 5. */
    private static Story watchedShip() {
        return new Story().add(SHIP_DELETED).call(2, 10, true, Set.of(0, SHIP), Set.of());
    }

    /** Takes C0 out of its slot from second 3 to 3.5, at time 20. */
    private static Story taken() {
        return new Story().commit("a", 3, 10, 20, READ_C0, TAKE_C0);
    }

    /** The watcher is called at time 25, when it has not heard of the commit at 20, and is told of that 2 s later. */
    private static Story toldAfterADoubt(Event.Told told, Set<Integer> doubted) {
        var meanwhile = new Event.Viewed(
                Story.CLIENT, Occasion.WATCHED, nanos(5), nanos(5), 0, 25, Set.of(0), doubted, Set.of(), List.of());
        return taken().add(new Event.Delivered(view(Occasion.WATCHED, 2, 0, 10), true, List.of(), Set.of(), Set.of()))
                .add(new Event.Delivered(meanwhile, false, List.of(), Set.of(), Set.of()))
                .add(new Event.Delivered(
                        view(Occasion.WATCHED, 9, 0, SETTLED), false, List.of(told), Set.of("0/s0"), Set.of()));
    }

    /** The id x commits at time 20. Its use a signs in shares 0 and 1 and hears nothing, and its use b signs in share 2. */
    private static Story rivals(Result toldToB, List<Step> left) {
        Step[] found = left.stream()
                .map(put -> new Step(Verb.GET, put.share(), put.key(), put.text()))
                .toArray(Step[]::new);
        return new Story()
                .begin("x#a", 3, 10, receipt(0, "a"), receipt(1, "a"))
                .begin("x#b", 3, 10, receipt(2, "b"))
                .end("x#b", 4, toldToB)
                .add(new Event.Resolved("x", Result.COMMITTED, 20))
                .add(view(Occasion.FINAL, 9, 9, 30, found));
    }

    private static Step receipt(int share, String use) {
        return new Step(Verb.PUT, share, Step.RECEIPT + use, "x@x#" + use);
    }

    private static Story tried(Result result) {
        return new Story().begin("a", 3, 10, TAKE_C0).end("a", 4, result);
    }

    private static Story probed(Event.Topic topic, boolean doctored) {
        return new Story().add(new Event.Probed(topic, "request", "right", doctored ? "wrong" : "right"));
    }

    private static Story story(Promise promise, boolean doctored) {
        Story story = new Story();
        return switch (promise) {
            case NEVER_LOST -> taken().add(view(Occasion.FINAL, 9, 9, 30, doctored ? READ_C0 : READ_NONE));
            case MAJORITY -> (doctored ? taken() : tried(Result.REFUSED)).span(Condition.NO_MAJORITY, 2, 5);
            case CATCHES_UP -> (doctored ? taken() : tried(Result.REFUSED)).span(Condition.FORGETFUL_MAJORITY, 2, 5);
            case CUT_OFF_REFUSED -> (doctored ? taken() : tried(Result.REFUSED)).span(Condition.CLIENT_CUT_OFF, 2, 5);
            case SERIALIZABLE -> taken().commit("b", 3, 10, doctored ? 25 : 15, READ_C0, NOTE);
            case STRICT -> taken().commit("b", doctored ? 4 : 3, 10, 15, READ_C0, NOTE);
            case READ_ONLY -> taken().commit("b", doctored ? 4 : 3, 10, 10, READ_C0);
            case NO_TRACE ->
                story.begin("b", 3, 10, NOTE)
                        .end("b", 4, Result.ABORTED)
                        .look(5, 20, step(Verb.GET, "note", doctored ? "seen@b" : ""));
            case SNAPSHOT ->
                taken().begin("b", 3, 10, READ_C0, doctored ? READ_NONE : READ_C0)
                        .end("b", 4, Result.ABORTED);
            case WHOLE_COMMITS -> taken().look(5, doctored ? 20 : 19, READ_C0);
            case ONE_SLOT ->
                story.look(5, 10, step(Verb.SCAN, "0,10,10", doctored ? "s0=C0@stock,s1=C0@stock" : "s0=C0@stock"));
            case FORWARDS -> story.look(5, 12).look(6, doctored ? 11 : 12);
            case OWN_COMMIT ->
                story.begin("a", 3, 10, TAKE_C0)
                        .add(new Event.Ended("a", nanos(4), Result.COMMITTED, "", 20, true, doctored ? 19 : 20));
            case RESOLVES ->
                tried(Result.UNKNOWN).add(new Event.Resolved("a", doctored ? Result.UNKNOWN : Result.ABORTED, 0));
            case ONE_OUTCOME -> taken().add(new Event.Resolved("a", doctored ? Result.ABORTED : Result.COMMITTED, 20));
            case ONCE ->
                story.commit("a", 3, 10, 20, step(Verb.ADD, Step.TALLY, "1"))
                        .look(5, 20, step(Verb.COUNT, Step.TALLY, doctored ? "2" : "1"));
            case ONE_USE ->
                rivals(
                        Result.UNKNOWN,
                        doctored
                                ? List.of(receipt(0, "a"), receipt(1, "a"), receipt(2, "b"))
                                : List.of(receipt(0, "a"), receipt(1, "a")));
            case LATE_COMMITS -> toldAfterADoubt(new Event.Told("a", 20, SETTLED, !doctored), Set.of(0));
            case ZONE_FAILOVER -> (doctored ? tried(Result.REFUSED) : taken()).span(Condition.ONE_ZONE_LOST, 2, 5);
            case CALM -> (doctored ? tried(Result.REFUSED) : taken()).span(Condition.FAULTS_KNOWN, 2, 5);
            case BYPASS -> (doctored ? tried(Result.REFUSED) : taken()).span(Condition.PATH_BROKEN, 2, 5);
            case CUT_OFF_READS ->
                story.span(Condition.CLIENT_CUT_OFF, 2, 5).add(view(Occasion.LATEST, 4, doctored ? 3 : 1.9, 10));
            case AGE -> taken().add(view(Occasion.LATEST, 5, doctored ? 3.6 : 3.4, 10));
            case OPEN_IS_FRESH -> taken().add(view(Occasion.OPENED, 5, 4, doctored ? 10 : 20));
            case NO_STARVING -> (doctored ? tried(Result.ABORTED) : taken()).span(Condition.STORM, 2, 5);
            case RECOVERS -> (doctored ? tried(Result.REFUSED) : taken()).span(Condition.RECOVERY, 2, 5);
            case GUARDS ->
                story.commit(
                        "a",
                        3,
                        10,
                        20,
                        step(Verb.RESTAMP, "s0", "C0@a"),
                        step(Verb.ADD, "cranes", doctored ? "5" : "4"));
            case COLLECTIONS ->
                story.commit("a", 3, 10, 20, step(Verb.INSERT_BEFORE, "j1", "j0"), step(Verb.INSERT_BEFORE, "j2", "j1"))
                        .look(5, 20, step(Verb.ORDER, "", doctored ? "j1,j2" : "j2,j1"));
            case WATCHED_COMMITS -> taken().watch(doctored ? List.of() : List.of(ON_TIME), Set.of("0/s0"));
            case WATCHED_KEYS -> taken().watch(List.of(ON_TIME), doctored ? Set.of() : Set.of("0/s0"));
            case DEADLINE -> story.begin("a", 3, 10, TAKE_C0).end("a", doctored ? 16 : 13, Result.REFUSED);
            case FAILOVER -> (doctored ? tried(Result.REFUSED) : taken()).span(Condition.ONE_SERVER_LOST, 2, 5);
            case PLANNED_CHANGE -> (doctored ? tried(Result.REFUSED) : taken()).span(Condition.PLANNED_CHANGE, 2, 5);
            case VERSIONS -> taken().commit("b", 3, 10, doctored ? 25 : 15, IF_C0, NOTE);
            case LONG_RUNNING ->
                story.span(Condition.FAULTS_KNOWN, 2, 20)
                        .job(Step.LONG_JOB, 3, doctored ? Result.ABORTED : Result.COMMITTED, 4);
            case SLOW_HOLDERS ->
                story.span(Condition.FAULTS_KNOWN, 2, 20)
                        .job(Step.SLOW_JOB, 3, Result.COMMITTED, 6, 9)
                        .job(Step.QUICK_JOB, 6.5, Result.ABORTED, doctored ? 9.5 : 7);
            case DELETED -> story.add(SHIP_DELETED).commit("a", doctored ? 5.1 : 4.9, 10, 20, VISIT);
            case TOLD_OF_DELETION -> watchedShip().call(doctored ? 3 : 6, 20, false, Set.of(0), Set.of(), SHIP);
            case GOES_ON ->
                story.span(Condition.GROUPS_LOST, 2, 20)
                        .add(view(Occasion.LATEST, 9, 8, 10))
                        .add(view(Occasion.LATEST, 10, doctored ? 1.9 : 9, 10, Set.of(0, 1, 2), Set.of(3, 4, 5)));
            case LAST_WHOLE ->
                story.add(view(Occasion.LATEST, 4, 0, 12, PORT, Set.of()))
                        .add(view(Occasion.LAST_WHOLE, 5, 0, doctored ? 11 : 12, PORT, Set.of()));
            case RETURNS ->
                story.call(2, 10, true, Set.of(0), Set.of(1)).call(3, 20, !doctored, Set.of(0, 1), Set.of());
            case SLOW_LINK ->
                taken().span(Condition.CLIENT_SLOW, 2, 11).add(view(Occasion.LATEST, 9, doctored ? 1.9 : 7, 20));
            case BACKUP -> taken().add(view(Occasion.RESTORED, 5, 5, 20, doctored ? READ_C0 : READ_NONE));
            case UNAVAILABLE,
                    BACKUP_COMMANDS,
                    MOVES,
                    OLD_HANDLES,
                    AFTER,
                    OVERLOAD,
                    QUOTAS,
                    FULL_HEAP,
                    OPERATIONS,
                    TWINS,
                    ZONES,
                    STOPS,
                    LARGE_SHARE,
                    SURVIVAL,
                    LIMITS,
                    RIGHTS -> probed(Event.Topic.valueOf(promise.name()), doctored);
        };
    }
}
