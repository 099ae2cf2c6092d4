package dev.hawser.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.InDoubtException;
import dev.hawser.NoSuchShareException;
import dev.hawser.Share;
import dev.hawser.Snapshot;
import dev.hawser.UnavailableException;
import dev.hawser.client.copy.Contents;
import dev.hawser.client.view.View;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.Section;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ViewsTest extends ClientStory {
    private static final TxId MOVE = foreign(1);

    @Test
    void aFrameShowsOnlyAtItsEndAndNeverInAHeldSnapshot() {
        Snapshot held = client.snapshot();
        gateway.send(entry(YARD, 101, MOVE, put("slot", "empty")));
        assertThat(read(client.snapshot(), "yard", "slot")).isEqualTo("full");

        gateway.send(entry(BERTH, 101, MOVE, put("slot", "full")), end(101));

        assertThat(read(client.snapshot(), "yard", "slot")).isEqualTo("empty");
        assertThat(read(client.snapshot(), "berth", "slot")).isEqualTo("full");
        assertThat(read(held, "yard", "slot")).isEqualTo("full");
    }

    @Test
    void aLinkThatBreaksInAFrameLeavesNothingOfIt() {
        gateway.send(section(YARD, Section.Kind.FRESH_COPY, put("other", "x")));

        assertThat(reconnect().view()).isEqualTo(100);
        gateway.send(end(101));

        assertThat(read(client.snapshot(), "yard", "slot")).isEqualTo("full");
        assertThat(read(client.snapshot(), "yard", "other")).isEqualTo("absent");
    }

    @Test
    void aNetChangeRewritesNoPageAndIsTakenWholeOrNotAtAll() {
        gateway.send(section(YARD, Section.Kind.NET_CHANGE, put("slot", "lost")));
        reconnect();
        gateway.send(entry(YARD, 101, MOVE, put("first", "x")), end(101));
        Contents.Sighting inTail = Objects.requireNonNull(yardsContents().sight(Key.of("slot")));

        gateway.send(section(YARD, Section.Kind.NET_CHANGE, put("other", "new")), end(102));

        assertThat(yardsContents().stillHas(inTail)).isTrue();
        assertThat(read(client.snapshot(), "yard", "other")).isEqualTo("new");
        assertThat(read(client.snapshot(), "yard", "slot")).isEqualTo("full");
    }

    private Contents yardsContents() {
        return ((View) client.snapshot()).reader("yard").contents();
    }

    @Test
    void aNetChangeBeginsAndEndsADoubt() {
        gateway.send(section(YARD, Section.Kind.NET_CHANGE, doubt(MOVE, "slot")), end(101));
        assertThatThrownBy(() -> read(client.snapshot(), "yard", "slot")).isInstanceOf(InDoubtException.class);

        gateway.send(section(YARD, Section.Kind.NET_CHANGE, settle(MOVE)), end(102));
        assertThat(read(client.snapshot(), "yard", "slot")).isEqualTo("full");
    }

    @Test
    void aFrameThatGoesBackIsNeverShown() {
        assertThatThrownBy(() -> gateway.send(end(99))).isInstanceOf(AssertionError.class);
        assertThat(client.snapshot().time()).isEqualTo(100);
    }

    @Test
    void ageRunsFromTheSendingOfTheProbeThatAFrameNames() {
        loop.passMillis(1_000);
        long probe = gateway.lastProbe;
        loop.passMillis(600);
        gateway.send(end(101));
        assertThat(client.snapshot().age().toMillis()).isEqualTo(1_600);

        gateway.send(new ToProcess.FrameEnd(102, probe));
        Snapshot held = client.snapshot();
        loop.passMillis(100);

        assertThat(held.age().toMillis()).isEqualTo(700);
    }

    @Test
    void theAgeCountsTheTimeThatTheMachineSlept() {
        loop.passMillis(1_000);
        long probeBeforeSleep = gateway.lastProbe;
        gateway.send(new ToProcess.FrameEnd(101, probeBeforeSleep));

        loop.moveWallClockMillis(30_000);
        assertThat(client.snapshot().age().toMillis()).isEqualTo(30_000);

        // This frame lay in the socket's buffer during the sleep.
        gateway.send(new ToProcess.FrameEnd(102, probeBeforeSleep));
        assertThat(client.snapshot().age().toMillis()).isEqualTo(30_000);

        loop.passMillis(250);
        gateway.send(new ToProcess.FrameEnd(103, gateway.lastProbe));
        assertThat(client.snapshot().age().toMillis()).isZero();
    }

    @Test
    void aWallClockThatIsSetBackDoesNotShortenTheAge() {
        loop.passMillis(1_000);
        gateway.send(new ToProcess.FrameEnd(101, gateway.lastProbe));

        loop.moveWallClockMillis(-30_000);
        loop.passMillis(200);

        assertThat(client.snapshot().age().toMillis()).isEqualTo(200);
    }

    @Test
    void aShareStaysOpenUntilEveryHandleHasBeenClosed() {
        var opening = client.openAsync(List.of("yard"));
        confirmView();
        Share second = done(opening).get(0);

        second.close();
        second.close();
        assertThat(client.snapshot().holds("yard")).isTrue();
        assertThat(gateway.takeAll(ToGateway.Close.class)).isEmpty();

        yard.close();
        assertThat(client.snapshot().holds("yard")).isFalse();
        assertThat(gateway.take(ToGateway.Close.class).share()).isEqualTo(YARD);
    }

    @Test
    void aCancelledOpeningKeepsNoShareOpen() {
        client.openAsync(List.of("yard")).cancel(false);
        confirmView();

        yard.close();

        assertThat(client.snapshot().holds("yard")).isFalse();
    }

    @Test
    void aBodyMayNotReadAnotherSnapshot() {
        var reading = client.transactAsync(tx -> client.read(snapshot -> read(snapshot, "yard", "slot")));
        loop.settle();

        assertThatThrownBy(reading::join).hasCauseInstanceOf(IllegalStateException.class);
        assertNothingSubmitted();
    }

    @Test
    void aShareLeavesAtOnceAndComesBackOnlyWithItsNewCopy() {
        yard.close();
        assertThat(client.snapshot().holds("yard")).isFalse();
        var reopening = client.openAsync(List.of("yard", "berth"));
        ToGateway.Open open = gateway.take(ToGateway.Open.class);
        assertThat(open.names()).containsExactly("yard");
        assertThat(gateway.take(ToGateway.Close.class).share()).isEqualTo(YARD);

        gateway.send(entry(YARD, 101, MOVE, put("stale", "x")), end(101));
        assertThat(reopening).isNotDone();
        gateway.send(new ToProcess.Opened(open.request(), List.of(YARD)));
        gateway.send(section(YARD, Section.Kind.FRESH_COPY, put("slot", "new")), end(102));
        confirmView();

        assertThat(done(reopening)).extracting(Share::name).containsExactly("yard", "berth");
        yard.close();
        assertThat(read(client.snapshot(), "yard", "slot")).isEqualTo("new");
        assertThat(read(client.snapshot(), "yard", "stale")).isEqualTo("absent");
    }

    @Test
    void anOpenThatLosesItsLinkBeforeItsFrameIsAskedAgain() {
        var first = client.openAsync(List.of("gate"));
        var second = client.openAsync(List.of("gate"));
        gateway.send(new ToProcess.Opened(gateway.take(ToGateway.Open.class).request(), List.of(3)));

        assertThat(reconnect().shares()).containsExactly(YARD, BERTH);
        gateway.send(new ToProcess.Opened(gateway.take(ToGateway.Open.class).request(), List.of(3)), end(101));

        assertThat(done(first)).extracting(Share::name).containsExactly("gate");
        assertThat(done(second)).extracting(Share::name).containsExactly("gate");
    }

    @Test
    void aShareThatArrivesAfterItsOpenGaveUpIsClosedAgain() {
        var opening = client.openAsync(List.of("gate"));
        int request = gateway.take(ToGateway.Open.class).request();
        loop.passMillis(10_000);
        assertThatThrownBy(() -> done(opening)).hasCauseInstanceOf(UnavailableException.class);

        gateway.send(new ToProcess.Opened(request, List.of(3)), section(3, Section.Kind.FRESH_COPY), end(101));

        assertThat(gateway.take(ToGateway.Close.class).share()).isEqualTo(3);
        assertThat(client.snapshot().holds("gate")).isFalse();
    }

    @Test
    void aCreateSurvivesTheFailureOfAnOpenOfTheSameShare() {
        var opening = client.openAsync(List.of("gate"));
        client.createAsync(List.of("gate"));
        gateway.send(new ToProcess.Done(gateway.take(ToGateway.Keep.class).request()));

        gateway.send(new ToProcess.Failed(
                gateway.take(ToGateway.Open.class).request(), problem(Problem.Code.NO_SUCH_SHARE)));

        assertThatThrownBy(() -> done(opening)).hasCauseInstanceOf(NoSuchShareException.class);
        assertThat(gateway.take(ToGateway.Open.class).create()).isTrue();
    }

    @Test
    void aShareClosedDuringTheGreetingIsClosedAfterTheWelcome() {
        gateway.answering = false;
        reconnect();
        yard.close();
        assertThat(gateway.takeAll(ToGateway.Close.class)).isEmpty();

        gateway.send(new ToProcess.Welcome(ScriptedGateway.CLUSTER, 0, 100, List.of()));

        assertThat(gateway.take(ToGateway.Close.class).share()).isEqualTo(YARD);
    }

    @Test
    void sharesThatDoNotFitTheGreetingAreOpenedAgainBeforeTheViewMoves() {
        List<Integer> ids = IntStream.range(100_000, 106_000).boxed().toList();
        client.openAsync(ids.stream().map(String::valueOf).toList());
        gateway.send(new ToProcess.Opened(gateway.take(ToGateway.Open.class).request(), ids), end(101));

        ToGateway.Hello hello = reconnect();
        ToGateway.Reopen rest = gateway.take(ToGateway.Reopen.class);
        assertThat(hello.encode()).hasSizeLessThan(16 << 10);
        assertThat(hello.shares().size() + rest.shares().size()).isEqualTo(6_002);
        gateway.send(entry(YARD, 102, MOVE, put("slot", "empty")), end(102));
        assertThat(client.snapshot().time()).isEqualTo(101);

        gateway.send(
                new ToProcess.Opened(rest.request(), rest.shares()),
                section(105_999, Section.Kind.FRESH_COPY, put("slot", "full")),
                end(103));
        assertThat(read(client.snapshot(), "yard", "slot")).isEqualTo("empty");
        assertThat(read(client.snapshot(), "105999", "slot")).isEqualTo("full");
    }

    @Test
    void noMessageOfANewSessionNamesMoreSharesThanAGatewayTakes() {
        List<Integer> ids = IntStream.range(100, 10_000).boxed().toList();
        client.openAsync(ids.stream().map(String::valueOf).toList());
        gateway.send(new ToProcess.Opened(gateway.take(ToGateway.Open.class).request(), ids), end(101));

        assertThat(reconnect().shares()).hasSize(4_096);
        List<ToGateway.Reopen> rest = gateway.takeAll(ToGateway.Reopen.class);
        assertThat(rest).map(reopen -> reopen.shares().size()).containsExactly(4_096, 1_710);
        gateway.send(new ToProcess.Opened(rest.get(0).request(), rest.get(0).shares()), end(102));
        assertThat(client.snapshot().time()).isEqualTo(101);

        gateway.send(new ToProcess.Opened(rest.get(1).request(), rest.get(1).shares()), end(103));
        assertThat(client.snapshot().time()).isEqualTo(103);
        assertThat(client.snapshot().unavailableShares()).isEmpty();
    }

    @Test
    void sharesAreAskedForAgainByGroupSoThatALostOneKeepsNoOthersOut() {
        List<Integer> ids = IntStream.range(100, 5_000).boxed().toList();
        client.openAsync(ids.stream().map(String::valueOf).toList());
        gateway.send(
                new ToProcess.Opened(gateway.take(ToGateway.Open.class).request(), ids),
                new ToProcess.Groups(ids, ids.stream().map(id -> 1 + id % 2).toList()),
                end(101));

        reconnect();

        assertThat(gateway.takeAll(ToGateway.Reopen.class))
                .map(reopen ->
                        reopen.shares().stream().map(id -> id % 2).distinct().count())
                .containsExactly(1L, 1L);
    }

    @Test
    void noViewShowsACommitInOneShareWhileItIsADoubtInAnother() {
        gateway.send(
                entry(YARD, 101, MOVE, doubt(MOVE, "slot")), entry(BERTH, 102, MOVE, doubt(MOVE, "slot")), end(102));
        assertThatThrownBy(() -> read(client.snapshot(), "yard", "slot")).isInstanceOf(InDoubtException.class);
        assertThat(read(client.snapshot(), "yard", "other")).isEqualTo("absent");

        gateway.send(entry(YARD, 103, MOVE, settle(MOVE), put("slot", "empty")), end(103));
        assertThat(client.snapshot().time()).isEqualTo(102);
        assertThat(reconnect().view()).isEqualTo(103);

        gateway.send(entry(BERTH, 104, MOVE, settle(MOVE), put("slot", "full")), end(104));
        assertThat(read(client.snapshot(), "yard", "slot")).isEqualTo("empty");
        assertThat(read(client.snapshot(), "berth", "slot")).isEqualTo("full");
    }

    @Test
    void noViewShowsHalfACommitThatCameInsideANetChange() {
        gateway.send(
                entry(BERTH, 101, MOVE, doubt(MOVE, "slot", YARD)),
                section(YARD, Section.Kind.NET_CHANGE, put("slot", "empty")),
                end(102));
        gateway.send(end(103));
        assertThat(client.snapshot().time()).isEqualTo(100);

        gateway.send(entry(BERTH, 104, MOVE, settle(MOVE), put("slot", "full")), end(104));
        assertThat(read(client.snapshot(), "yard", "slot")).isEqualTo("empty");
        assertThat(read(client.snapshot(), "berth", "slot")).isEqualTo("full");
    }

    @Test
    void aNetChangeIsShownIfTheCommitInDoubtCannotBeInIt() {
        TxId withAClosedShare = foreign(2);
        gateway.send(
                entry(BERTH, 101, MOVE, doubt(MOVE, "slot", YARD)),
                entry(BERTH, 102, withAClosedShare, doubt(withAClosedShare, "other", 77)),
                section(YARD, Section.Kind.NET_CHANGE, put("other", "new"), doubt(MOVE, "slot", BERTH)),
                end(102));

        assertThat(read(client.snapshot(), "yard", "other")).isEqualTo("new");
    }

    @Test
    void closingTheShareWithTheDoubtLetsTheViewGoOn() {
        gateway.send(
                entry(BERTH, 101, MOVE, doubt(MOVE, "slot")), entry(YARD, 102, MOVE, put("slot", "empty")), end(102));
        assertThat(client.snapshot().time()).isEqualTo(100);

        berth.close();
        loop.settle();
        gateway.send(end(103));

        assertThat(read(client.snapshot(), "yard", "slot")).isEqualTo("empty");
    }

    @Test
    void namesThatCannotBeSentAsTheyAreFailTheirCallAlone() {
        List<String> tooMany = IntStream.rangeClosed(0, Attempt.MAX_ITEMS)
                .mapToObj(i -> "s" + i)
                .toList();

        assertThatThrownBy(() -> done(client.openAsync(tooMany))).hasMessageContaining("One call may name");
        assertThatThrownBy(() -> done(client.createAsync(List.of("n\uD83D")))).hasMessageContaining("surrogate");
        assertThatThrownBy(() -> done(client.deleteAsync("n\uD83D", 1))).hasMessageContaining("surrogate");
        assertThat(gateway.takeAll(ToGateway.Open.class)).isEmpty();
    }
}
