package dev.hawser.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.client.raw.Raw;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyFilter;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Counter;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.kernel.wire.NextWrite;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.Section;
import dev.hawser.kernel.wire.SignedBookmark;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.kernel.wire.Versions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The yard's slot is hot, and the client has a shortcut to its leader. */
class ShortcutTest extends ClientStory {
    private static final String LEADER = "leader:1";
    private static final ToProcess HINT = new ToProcess.HotKey(YARD, Key.of("slot"), LEADER);

    private final ScriptedGateway leader = new ScriptedGateway(loop);

    @BeforeEach
    void hearOfTheHotKey() {
        gateway.others.put(LEADER, leader);
        gateway.send(HINT);
        gateway.answersExcerptsEmpty = true;
    }

    @Test
    void aShortcutResumesFromTheViewAndIsAlmostSilentWhileIdle() {
        assertThat(leader.take(ToGateway.Hello.class))
                .isEqualTo(new ToGateway.Hello(
                                ToGateway.VERSION,
                                ScriptedGateway.CLUSTER,
                                "",
                                100,
                                List.of(YARD),
                                ToGateway.Hello.Role.SHORTCUT)
                        .speakingUpTo(Versions.CLIENT.newest()));

        loop.passMillis(10_000);
        assertThat(leader.takeAll(ToGateway.class)).hasSize(6).hasOnlyElementsOfType(ToGateway.Probe.class);

        loop.passMillis(51_000);
        assertThat(leader.isLinked()).as("after a minute without a hint").isFalse();
    }

    @Test
    void theTurnIsAskedForAtOnceAndItsAttemptGoesTheSameWay() {
        gateway.send(end(101), berthThrough(110));
        var call = rewriteSlot("!");
        assertThat(leader.take(ToGateway.Have.class).view()).isEqualTo(101);

        leader.send(entry(YARD, 102, foreign(1), put("slot", "theirs")), end(102), HINT, grantOf(askedOf(leader)));
        Attempt attempt = leader.take(ToGateway.Submit.class).attempt();
        assertThat(attempt.snapshot()).isEqualTo(102);
        leader.send(
                new ToProcess.Committed(attempt.id(), attempt.number(), 103),
                entry(YARD, 103, attempt.id(), put("slot", "theirs!")),
                end(103));

        assertThat(done(call)).isInstanceOf(Outcome.Committed.class);
        assertNothingSubmitted();
        assertThat(gateway.take(ToGateway.Have.class).view()).isEqualTo(103);
    }

    @Test
    void anEarlyGrantBeginsWithTheFirstFrameThatReachesItsViewAndOnlyOnce() {
        var follower = new ScriptedGateway(loop);
        gateway.others.put("follower:1", follower);
        var hint = new ToProcess.HotKey(YARD, Key.of("slot"), LEADER, List.of("follower:1"));
        gateway.send(hint, berthThrough(110));
        loop.passMillis(300);
        rewriteSlot("!");
        ToGateway.AskTurn ask = askedOf(leader);

        var awaited = new NextWrite(YARD, Key.of("slot"), 100);
        leader.send(hint, new ToProcess.TurnIsNext(awaited));
        assertThat(follower.take(ToGateway.KeepUp.class).awaited()).isEqualTo(awaited);
        leader.send(new ToProcess.TurnGrantedAt(ask.id(), ask.turn(), 7, 1_000_000, 102));
        assertThat(follower.takeAll(ToGateway.KeepUp.class)).isEmpty();
        follower.send(end(101));
        assertThat(leader.takeAll(ToGateway.Submit.class)).isEmpty();

        follower.send(entry(YARD, 102, foreign(1), put("slot", "theirs")), end(102));
        assertThat(leader.take(ToGateway.Submit.class).attempt().snapshot()).isEqualTo(102);
        leader.send(entry(YARD, 102, foreign(1), put("slot", "theirs")), end(102), grantOf(ask));
        assertThat(leader.takeAll(ToGateway.Submit.class)).isEmpty();
    }

    @Test
    void anAttemptFollowsTheBookmarkThatAFollowerHasBrought() {
        var follower = new ScriptedGateway(loop);
        gateway.others.put("follower:1", follower);
        var hint = new ToProcess.HotKey(YARD, Key.of("slot"), LEADER, List.of("follower:1"));
        var brought = new SignedBookmark(new Bookmark(1, 5, 11), 1);
        gateway.send(
                new ToProcess.Bookmarks(List.of(new SignedBookmark(new Bookmark(1, 5, 10), 1))),
                hint,
                berthThrough(110));
        loop.passMillis(300);
        rewriteSlot("!");
        ToGateway.AskTurn ask = askedOf(leader);
        leader.send(hint, new ToProcess.TurnGrantedAt(ask.id(), ask.turn(), 7, 1_000_000, 102));
        leader.takeAll(ToGateway.class);
        assertThat(follower.take(ToGateway.KeepUp.class).through()).isEqualTo(102);

        follower.send(new ToProcess.Bookmarks(List.of(brought)), end(102));

        assertThat(leader.takeAll(ToGateway.class))
                .hasSize(2)
                .startsWith(new ToGateway.Bookmarks(List.of(brought)))
                .hasAtLeastOneElementOfType(ToGateway.Submit.class);
    }

    @Test
    void aWaitingTurnMovesBackToAShortcutAtItsRankAndKeepsThatUpToDateWithItsView() {
        rewriteSlot("!");
        askedOf(leader);
        leader.send(new ToProcess.Goodbye(new Problem(Problem.Code.TRY_ELSEWHERE, "")));
        askedOf(gateway);

        for (int time = 101; time <= 110; time++) {
            gateway.send(end(time));
            loop.passMillis(500);
        }
        loop.passMillis(250);

        gateway.take(ToGateway.EndTurn.class);
        assertThat(askedOf(leader).rank()).isEqualTo(100);
        assertThat(leader.takeAll(ToGateway.Have.class)).endsWith(new ToGateway.Have(110));
    }

    @Test
    void aShortcutWithOutdatedSharesIsReplacedThoughOneCallFollowsAnother() {
        gateway.send(berthThrough(110));
        rewriteSlot("!");
        ToGateway.AskTurn ask = askedOf(leader);
        rewriteSlot("?");
        gateway.send(new ToProcess.Groups(List.of(YARD, BERTH), List.of(1, 1)));
        loop.passMillis(300);

        leader.send(HINT, grantOf(ask));
        Attempt attempt = leader.take(ToGateway.Submit.class).attempt();
        leader.send(
                new ToProcess.Committed(attempt.id(), attempt.number(), 103),
                entry(YARD, 103, attempt.id(), put("slot", "!")),
                end(103));
        loop.passMillis(700);

        assertThat(leader.takeAll(ToGateway.Hello.class))
                .last()
                .extracting(ToGateway.Hello::shares)
                .isEqualTo(List.of(YARD, BERTH));
        askedOf(leader);
    }

    @Test
    void aTurnInALongQueueMovesAtItsRankToAShortcutWithTheNewShares() {
        gateway.send(berthThrough(110));
        rewriteSlot("!");
        askedOf(leader);
        gateway.send(new ToProcess.Groups(List.of(YARD, BERTH), List.of(1, 1)));
        passSomeFrames();

        assertThat(leader.takeAll(ToGateway.Hello.class))
                .extracting(ToGateway.Hello::shares)
                .containsExactly(List.of(YARD), List.of(YARD, BERTH));
        assertThat(askedOf(leader).rank()).isEqualTo(100);
    }

    @Test
    void aTurnThatHasBegunKeepsItsOutdatedShortcut() {
        gateway.send(berthThrough(110));
        rewriteSlot("!");
        leader.send(HINT, grantOf(askedOf(leader)));
        gateway.send(new ToProcess.Groups(List.of(YARD, BERTH), List.of(1, 1)));
        passSomeFrames();

        assertThat(leader.takeAll(ToGateway.Hello.class)).hasSize(1);
    }

    private void passSomeFrames() {
        for (int time = 101; time <= 104; time++) {
            gateway.send(end(time));
            loop.passMillis(450);
        }
    }

    @Test
    void aCommitWhoseFrameIsLostWithTheShortcutDoesNotWaitForTheBeat() {
        Attempt attempt = submitByShortcut(rewriteSlot("!"));
        leader.send(new ToProcess.Committed(attempt.id(), attempt.number(), 103));

        leader.send(new ToProcess.Goodbye(new Problem(Problem.Code.TRY_ELSEWHERE, "")));

        assertThat(gateway.takeAll(ToGateway.Hurry.class)).containsExactly(new ToGateway.Hurry(103));
    }

    @Test
    void aTurnIsAskedForOnlyOnceTheOtherSharesHaveBeenFetched() {
        gateway.answersExcerptsEmpty = false;
        rewriteSlot("!");
        assertThat(gateway.take(ToGateway.AskExcerpt.class).view()).isEqualTo(100);
        assertThat(leader.takeAll(ToGateway.AskTurn.class)).isEmpty();

        gateway.send(berthThrough(110));
        askedOf(leader);

        leader.send(new ToProcess.TurnIsNext());
        gateway.take(ToGateway.AskExcerpt.class);
    }

    @Test
    void theViewIsTheLowestOfItsSources() {
        gateway.send(berthThrough(110, add(BERTH, 102), add(BERTH, 108)));
        assertThat(client.snapshot().time()).isEqualTo(100);

        leader.send(add(YARD, 102), end(105));
        assertThat(client.snapshot().time()).isEqualTo(105);
        assertThat(count("berth")).isOne();

        leader.send(add(YARD, 108), add(YARD, 115), end(120));
        assertThat(client.snapshot().time()).isEqualTo(110);
        assertThat(count("berth")).isEqualTo(2);
        assertThat(count("yard")).isEqualTo(2);
    }

    @Test
    void aGrantWaitsForTheOtherSharesAndTheLeaderIsToldHowLong() {
        rewriteSlot("!");
        leader.send(add(YARD, 102), end(102), HINT, grantOf(askedOf(leader)));
        assertThat(gateway.take(ToGateway.Hurry.class).time()).isEqualTo(102);
        loop.passMillis(3);
        assertThat(client.snapshot().time()).isEqualTo(100);
        assertThat(leader.takeAll(ToGateway.Submit.class)).isEmpty();

        gateway.send(add(YARD, 102), add(BERTH, 102), end(102));
        assertThat(leader.take(ToGateway.Waited.class).micros()).isEqualTo(3_000);
        assertThat(leader.take(ToGateway.Submit.class).attempt().snapshot()).isEqualTo(102);
    }

    @Test
    void anEarlyGrantHurriesTheOtherSharesAndOnlyTheWaitBeyondTheHotShareIsReported() {
        var follower = new ScriptedGateway(loop);
        gateway.others.put("follower:1", follower);
        var hint = new ToProcess.HotKey(YARD, Key.of("slot"), LEADER, List.of("follower:1"));
        gateway.send(hint);
        loop.passMillis(300);
        rewriteSlot("!");
        ToGateway.AskTurn ask = askedOf(leader);
        leader.send(hint, new ToProcess.TurnGrantedAt(ask.id(), ask.turn(), 7, 1_000_000, 102));
        assertThat(gateway.take(ToGateway.Hurry.class).time()).isEqualTo(102);
        loop.passMillis(5);
        follower.send(add(YARD, 102), end(102));
        loop.passMillis(3);
        assertThat(leader.takeAll(ToGateway.Submit.class)).isEmpty();

        gateway.send(add(YARD, 102), add(BERTH, 102), end(102));
        assertThat(leader.take(ToGateway.Waited.class).micros()).isEqualTo(3_000);
        assertThat(leader.take(ToGateway.Submit.class).attempt().snapshot()).isEqualTo(102);
    }

    @Test
    void anEntryThatSeveralSourcesBringIsAppliedOnce() {
        gateway.send(berthThrough(102, add(BERTH, 101)), berthThrough(104, add(BERTH, 101), add(BERTH, 104)));
        leader.send(add(YARD, 101), add(YARD, 102), end(102));
        gateway.send(add(YARD, 101), add(BERTH, 101), end(101));
        assertThat(client.snapshot().time()).isEqualTo(102);

        gateway.send(add(YARD, 102), add(YARD, 103), end(103));
        leader.send(add(YARD, 103), add(YARD, 104), end(104));

        assertThat(count("yard")).isEqualTo(4);
        assertThat(count("berth")).isEqualTo(2);
    }

    @Test
    void aFrameThatHasBeenOvertakenStillProvesTheAge() {
        loop.passMillis(1_000);
        gateway.send(berthThrough(102));
        leader.send(end(102));
        assertThat(client.snapshot().age()).isGreaterThan(Duration.ofMillis(900));

        gateway.send(new ToProcess.FrameEnd(101, gateway.lastProbe));

        assertThat(client.snapshot().age()).isLessThan(Duration.ofMillis(300));
    }

    @Test
    void aFrameAndItsGrantWaitForTheEndOfAMainFrame() {
        rewriteSlot("!");
        gateway.send(berthThrough(102), add(YARD, 101));
        leader.send(add(YARD, 101), add(YARD, 102), end(102), HINT, grantOf(askedOf(leader)));
        assertThat(client.snapshot().time()).isEqualTo(100);

        gateway.send(end(101));

        assertThat(leader.take(ToGateway.Submit.class).attempt().snapshot()).isEqualTo(102);
        assertThat(count("yard")).isEqualTo(2);
    }

    @Test
    void aCatchUpOnTheShortcutMovesTheTurnToTheMainSession() {
        rewriteSlot("!");

        leader.send(section(YARD, Section.Kind.NET_CHANGE, put("slot", "theirs")), end(102), grantOf(askedOf(leader)));

        assertThat(leader.isLinked()).isFalse();
        assertThat(client.snapshot().time()).isEqualTo(100);
        ToGateway.AskTurn again = askedOf(gateway);
        assertThat(again.turn()).isEqualTo(2);
        assertThat(again.rank()).as("it keeps its place").isEqualTo(100);
        assertNothingSubmitted();
    }

    @Test
    void aCatchUpThatStartsBelowTheViewEndsTheMainSession() {
        gateway.send(berthThrough(102));
        leader.send(entry(YARD, 102, foreign(1), put("slot", "new")), end(102));

        gateway.send(section(YARD, Section.Kind.NET_CHANGE, put("slot", "old")), end(101));
        loop.passMillis(200);

        assertThat(gateway.take(ToGateway.Hello.class).view()).isEqualTo(102);
        assertThat(read(client.snapshot(), "yard", "slot")).isEqualTo("new");
    }

    @Test
    void afterSuchACatchUpOnlyTheMainSessionMovesTheViewForAWhile() {
        aCatchUpThatStartsBelowTheViewEndsTheMainSession();

        gateway.send(bothSharesThrough(110));
        assertThat(client.snapshot().time()).isEqualTo(102);

        long later = 102 + 30_000_000;
        gateway.send(end(later), bothSharesThrough(later + 10));
        assertThat(client.snapshot().time()).isEqualTo(later + 10);
    }

    private static ToProcess bothSharesThrough(long time) {
        Slice none = Slice.of(new byte[0]);
        return new ToProcess.Excerpt(
                List.of(new ToProcess.Excerpt.Run(YARD, time, none), new ToProcess.Excerpt.Run(BERTH, time, none)));
    }

    @Test
    void anOpenTellsTheMainSessionOfTheViewEvenWhileATurnIsUnderWay() {
        gateway.send(end(101), berthThrough(110));
        rewriteSlot("!");
        askedOf(leader);
        leader.send(end(105));
        assertThat(client.snapshot().time()).isEqualTo(105);
        assertThat(gateway.takeAll(ToGateway.Have.class)).isEmpty();

        var opening = client.openAsync(List.of("gate"));
        loop.passMillis(1);

        assertThat(opening).isNotDone();
        assertThat(gateway.take(ToGateway.Have.class).view()).isEqualTo(105);
    }

    @Test
    void aShareJoinsNoLowerThanTheViewWhichStandsStillMeanwhile() {
        gateway.send(berthThrough(110));
        leader.send(end(105));
        var opening = client.openAsync(List.of("gate"));
        loop.passMillis(500);
        assertThat(gateway.take(ToGateway.Have.class).view()).isEqualTo(105);
        leader.send(end(108));
        assertThat(client.snapshot().time()).isEqualTo(105);

        gateway.send(
                end(103),
                new ToProcess.Opened(gateway.take(ToGateway.Open.class).request(), List.of(3)),
                section(3, Section.Kind.FRESH_COPY),
                entry(3, 104, foreign(1), put("lane", "open")),
                end(105));

        assertThat(done(opening)).hasSize(1);
        assertThat(client.snapshot().time())
                .as("the new share has been brought no further")
                .isEqualTo(105);
        assertThat(read(client.snapshot(), "gate", "lane")).isEqualTo("open");
        assertThat(leader.isLinked()).isTrue();
    }

    @Test
    void anAttemptIsSentAgainInTheMainSessionSoonAfterTheShortcutFallsSilent() {
        Attempt attempt = submitByShortcut(rewriteSlot("!"));
        leader.frozen.add(LEADER);

        loop.passMillis(750);

        assertThat(submitted().id()).isEqualTo(attempt.id());
    }

    @Test
    void aRefusalByTheShortcutIsNotTheLastWord() {
        var call = rewriteSlot("!");
        Attempt attempt = submitByShortcut(call);

        leader.send(new ToProcess.Refused(attempt.id(), attempt.number(), problem(Problem.Code.UNAVAILABLE)));
        assertThat(submitted().id()).isEqualTo(attempt.id());
        gateway.send(new ToProcess.Refused(attempt.id(), attempt.number(), problem(Problem.Code.OVERLOADED)));

        assertThat(done(call)).isInstanceOf(Outcome.Refused.class);
    }

    @Test
    void aNewTokenIsPassedOnOnceInEachSession() {
        token = "second";
        loop.passMillis(20_000);

        assertThat(gateway.take(ToGateway.Renew.class).token()).isEqualTo("second");
        assertThat(leader.takeAll(ToGateway.Renew.class)).containsExactly(new ToGateway.Renew("second"));
    }

    @Test
    void anAttemptWhoseShortcutExpiresMayHaveGotThroughSoIsNeverCalledRefused() {
        var call = rewriteSlot("!");
        Attempt attempt = submitByShortcut(call);

        leader.send(new ToProcess.Goodbye(problem(Problem.Code.UNAUTHENTICATED)));
        assertThat(submitted().id()).isEqualTo(attempt.id());
        gateway.send(new ToProcess.Refused(attempt.id(), attempt.number(), problem(Problem.Code.OVERLOADED)));
        assertThat(call).isNotDone();

        loop.passMillis(10_000);
        assertThat(done(call)).isInstanceOf(Outcome.Unknown.class);
    }

    @Test
    void aShortcutWhoseHelloNamedADeletedShareIsClosed() {
        assertThat(leader.isLinked()).isTrue();

        leader.send(new ToProcess.Deleted(List.of(YARD), 0));

        assertThat(leader.isLinked()).isFalse();
    }

    @Test
    void aShortcutThatLacksAShareIsNotUsed() {
        gateway.keepsViewFresh = true;
        leader.unavailable = List.of(YARD);
        loop.passMillis(2_000);

        rewriteSlot("!");

        askedOf(gateway);
    }

    @Test
    void theShortcutFollowsTheLeader() {
        var successor = new ScriptedGateway(loop);
        gateway.others.put("successor:1", successor);

        leader.send(new ToProcess.HotKey(YARD, Key.of("slot"), "successor:1"));
        loop.passMillis(250);
        rewriteSlot("!");

        askedOf(successor);
        assertThat(leader.isLinked()).isFalse();
    }

    @Test
    void aGrantWithoutAHintShowsThatTheKeyHasCooled() {
        loop.passMillis(1);
        rewriteSlot("!");
        leader.send(grantOf(askedOf(leader)));
        commit(leader.take(ToGateway.Submit.class).attempt(), 101);

        rewriteSlot("?");

        assertThat(submitted().rank()).isZero();
    }

    @Test
    void theSharesOtherKeysTakeTheirTurnsByTheGateway() {
        gateway.send(new ToProcess.Groups(List.of(YARD, BERTH), List.of(1, 1)));
        loop.passMillis(300);
        var unused = client.runAsync(tx -> write(tx, "yard", "other", read(tx, "yard", "other") + "!"));
        Attempt lost = submitted();

        gateway.send(new ToProcess.Denied(
                lost.id(), lost.number(), 7, new Denial(Denial.Reason.BLOCKED, YARD, Key.of("other"))));

        askedOf(gateway);
        rewriteSlot("!");
        askedOf(leader);
    }

    @Test
    void aTurnThatWaitsCostsItsShortcutOnlyOneProbeInThreeTicks() {
        gateway.keepsViewFresh = true;
        rewriteSlot("!");
        askedOf(leader);
        loop.passMillis(300);
        leader.takeAll(ToGateway.class);

        loop.passMillis(3_000);

        assertThat(leader.takeAll(ToGateway.Probe.class)).hasSize(4);
        assertThat(leader.takeAll(ToGateway.Have.class)).hasSizeLessThanOrEqualTo(4);
    }

    @ParameterizedTest
    @CsvSource({"other, 0, true", "quiet, 0, false", "other, 1000, false"})
    void aCallOnAKeyWithAQueueAsksForItsTurnAtOnce(String key, long laterMillis, boolean asks) {
        gateway.keepsViewFresh = true;
        gateway.send(queuesOn("other"));
        loop.passMillis(laterMillis);

        var unused = client.runAsync(tx -> write(tx, "yard", key, read(tx, "yard", key) + "!"));
        loop.passMillis(1);

        assertThat(gateway.takeAll(ToGateway.AskTurn.class)).hasSize(asks ? 1 : 0);
        assertThat(gateway.takeAll(ToGateway.Submit.class)).hasSize(asks ? 0 : 1);
    }

    private static ToProcess.Queues queuesOn(String... keys) {
        return new ToProcess.Queues(
                YARD, KeyFilter.of(Stream.of(keys).map(Key::of).toList()));
    }

    @ParameterizedTest
    @CsvSource({"elsewhere, true", "other, false"})
    void aLoserTriesAgainWithoutATurnOnlyIfItsKeyHasNoQueue(String queued, boolean triesAgain) {
        var unused = client.runAsync(tx -> write(tx, "yard", "other", read(tx, "yard", "other") + "!"));
        Attempt lost = submitted();

        gateway.send(
                end(client.snapshot().time() + 1),
                queuesOn(queued),
                new ToProcess.Denied(
                        lost.id(), lost.number(), 7, new Denial(Denial.Reason.CONFLICT, YARD, Key.of("other"))));

        assertThat(gateway.takeAll(ToGateway.Submit.class)).hasSize(triesAgain ? 1 : 0);
        assertThat(gateway.takeAll(ToGateway.AskTurn.class)).hasSize(triesAgain ? 0 : 1);
    }

    @Test
    void aClientThatLearnsNoGatewaysDialsNone() {
        client.close();
        start(List.of("a:1"), false).openAsync(List.of("yard"));
        leader.dialled.clear();

        gateway.send(new ToProcess.Opened(gateway.take(ToGateway.Open.class).request(), List.of(YARD)), end(100), HINT);
        loop.passMillis(1_000);

        assertThat(leader.dialled).isEmpty();
    }

    @Test
    void aProcessThatItsShortcutStillAnswersHasLongerToReplaceAStalledMainSession() {
        var call = rewriteSlot("!");
        gateway.answering = false;

        loop.passMillis(2_250);
        assertThat(call).isNotDone();

        loop.passMillis(1_250);
        assertThat(done(call)).isInstanceOf(Outcome.Refused.class);
    }

    @Test
    void aShortcutOfAnotherEraThanTheMainSessionIsGivenUpBeforeItsFrame() {
        gateway.send(bookmark(9, 200), berthThrough(110));

        leader.send(bookmark(7, 100), add(YARD, 102), end(102));

        assertThat(leader.isLinked()).isFalse();
        assertThat(client.snapshot().time()).isEqualTo(100);
    }

    @Test
    void aMainSessionThatEntersAnotherEraUnawareOfAShortcutsBookmarkIsReplaced() {
        gateway.send(bookmark(7, 90), berthThrough(110));
        leader.send(bookmark(7, 100), add(YARD, 102), end(102));

        gateway.send(bookmark(9, 200), add(YARD, 120), end(120));
        loop.passMillis(1_000);

        assertThat(client.snapshot().time()).isEqualTo(102);
        assertThat(gateway.takeAll(ToGateway.Hello.class))
                .last()
                .extracting(ToGateway.Hello::bookmarks)
                .isEqualTo(bookmark(7, 100).bookmarks());
    }

    @Test
    void aMainSessionHearsOfAShortcutsBookmarkAheadOfAnAttemptAndMayThenEnterAnotherEra() {
        gateway.send(bookmark(7, 90), berthThrough(110));
        leader.send(bookmark(7, 100), add(YARD, 102), end(102));
        leader.send(new ToProcess.Deleted(List.of(YARD), 0));

        rewriteSlot("!");
        assertThat(gateway.take(ToGateway.Bookmarks.class).bookmarks())
                .isEqualTo(bookmark(7, 100).bookmarks());
        gateway.send(bookmark(7, 100), bookmark(9, 200), add(YARD, 120), end(120));

        assertThat(client.snapshot().time()).isEqualTo(120);
    }

    private static ToProcess.Bookmarks bookmark(long era, long index) {
        return new ToProcess.Bookmarks(List.of(new SignedBookmark(new Bookmark(1, era, index), era + index)));
    }

    private Attempt submitByShortcut(CompletableFuture<?> call) {
        leader.send(HINT, grantOf(askedOf(leader)));
        assertThat(call).isNotDone();
        return leader.take(ToGateway.Submit.class).attempt();
    }

    private long count(String share) {
        return Counter.valueOf(Raw.reader(client.snapshot(), share).get(Key.of("count")));
    }

    private static ToProcess add(int share, long time) {
        return entry(share, time, foreign(time), new Change.Add(Key.of("count"), 1));
    }

    private static ToProcess berthThrough(long time, ToProcess... entries) {
        var bytes = new ByteWriter();
        for (ToProcess entry : entries) {
            Slice data = ((ToProcess.FramePart) entry).section().data();
            bytes.writeRaw(data.array(), data.offset(), data.length());
        }
        return new ToProcess.Excerpt(List.of(new ToProcess.Excerpt.Run(BERTH, time, bytes.toSlice())));
    }

    private static ToGateway.AskTurn askedOf(ScriptedGateway asked) {
        return asked.take(ToGateway.AskTurn.class);
    }

    private static ToProcess grantOf(ToGateway.AskTurn ask) {
        return new ToProcess.TurnGranted(ask.id(), ask.turn(), 7, 1_000_000);
    }
}
