package dev.hawser.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.NextWrite;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.kernel.wire.Versions;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.gateway.access.Grant;
import dev.hawser.server.gateway.access.Identity;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToLane;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShortcutSessionTest {
    private static final Key HOT = Key.of("k");

    private static final int ROOM_FOR_COPIES = 1_000_000;

    private final Scene scene = new Scene(GatewaySettings.DEFAULT.withOldCopies(ROOM_FOR_COPIES));
    private final ShareEntry yard = scene.yard;
    private final ScriptedProcess main = scene.process(yard);
    private final ScriptedProcess shortcut = main.fork(ToGateway.Hello.Role.SHORTCUT);

    @Test
    void aGatewayCopiesNothingForAProcessThatAsksJustAsALostGroupReturns() {
        scene.process(scene.yard, scene.berth);
        var hello = new ToGateway.Hello(
                ToGateway.VERSION, 0, "", 0, List.of(scene.gate.id()), ToGateway.Hello.Role.PRELOADING);
        scene.first.up = false;
        scene.runMillis(4_000);
        scene.first.up = true;
        scene.runMillis(200);
        assertThat(scene.paths.leaders().group(1).isUnreachable()).isFalse();

        var early = new ScriptedProcess(scene);
        early.say(hello);
        scene.runMillis(500);
        var late = new ScriptedProcess(scene);
        late.say(hello);

        assertThat(early.goodbye()).isEqualTo(Problem.Code.TRY_ELSEWHERE);
        late.takeOne(ToProcess.Welcome.class);
    }

    @Test
    void aShortcutThatCarriesNothingIsLookedAfterOnlyAFewTimesASecond() {
        var looks = new AtomicInteger();
        List<Grant> grants = Identity.UNRESTRICTED.grants();
        scene.identities.put("idle", new Identity("idle", 9, Identity.FOREVER, grants, revocations -> {
            looks.incrementAndGet();
            return null;
        }));
        var idle = new ScriptedProcess(scene);
        idle.stopProbing();
        idle.say(new ToGateway.Hello(ToGateway.VERSION, 0, "idle", 0, List.of(), ToGateway.Hello.Role.SHORTCUT));
        scene.runMillis(500);
        looks.set(0);

        scene.runMillis(2_000);

        assertThat(looks).hasValue(5);
    }

    @Test
    void aShortcutGetsNoFramesOnTheBeat() {
        scene.first.commit(yard, Scene.add("k", 1));
        scene.runMillis(1_000);

        assertThat(main.counters(yard)).containsEntry("k", 1L);
        assertThat(shortcut.take(ToProcess.FrameEnd.class)).isEmpty();
    }

    @Test
    void aGrantBringsOnlyWhatTheProcessLacks() {
        scene.first.commit(yard, Scene.add("k", 1));
        scene.runMillis(100);
        shortcut.say(new ToGateway.Have(main.view));
        TxId id = ask(shortcut);

        long latest = scene.first.commit(yard, Scene.add("k", 1));
        scene.first.tell(new ToLane.TurnReady(id, 1, 1, latest));

        shortcut.takeOne(ToProcess.TurnGranted.class);
        assertThat(shortcut.entryTimes).containsExactly(latest);
    }

    @Test
    void aProcessThatNamesAWriteGetsOneFrameAsSoonAsThatHoldsIt() {
        long former = scene.first.commit(yard, Scene.add("k", 1));
        scene.runMillis(100);
        shortcut.say(new ToGateway.Have(main.view));
        shortcut.say(new ToGateway.KeepUp(
                0, new NextWrite(yard.id(), Scene.add("k", 1).key(), former)));

        for (String key : List.of("other", "other", "k", "other", "k")) {
            scene.first.commit(yard, Scene.add(key, 1));
            scene.runMillis(2);
        }

        assertThat(shortcut.take(ToProcess.FrameEnd.class)).hasSize(1);
        assertThat(shortcut.entryTimes).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aHotTurnThatHasWaitedGetsNoFrameUntilItsProcessHasToldItsView(boolean wasNext) {
        ScriptedProcess answering = main.fork(ToGateway.Hello.Role.SHORTCUT, Versions.CLIENT.newest());
        scene.runMillis(100);
        TxId id = ask(answering);
        scene.first.tell(new ToLane.HotKey(id, 1, yard.id(), HOT));
        long earlier = scene.first.commit(yard, Scene.add("k", 1));
        scene.runMillis(200);
        if (wasNext) {
            scene.first.tell(new ToLane.TurnIsNext(id, earlier));
        }
        long latest = scene.first.commit(yard, Scene.add("k", 1));
        scene.first.tell(new ToLane.TurnReady(id, 1, 1, latest));
        assertThat(answering.takeOne(ToProcess.TurnGrantedAt.class).view()).isEqualTo(latest);

        answering.say(new ToGateway.Have(earlier));

        answering.takeOne(ToProcess.TurnGranted.class);
        assertThat(answering.entryTimes).containsExactly(latest);
    }

    @Test
    void aGrantNeedsNoFrameOnceTheProcessHasTheViewFromElsewhere() {
        scene.settle();
        TxId id = ask(shortcut);
        long undecided = scene.first.prepare(yard);
        scene.first.tell(new ToLane.TurnReady(id, 1, 1, undecided));
        assertThat(shortcut.take(ToProcess.TurnGranted.class)).isEmpty();

        shortcut.say(new ToGateway.Have(undecided));

        shortcut.takeOne(ToProcess.TurnGranted.class);
    }

    @Test
    void aShareJoinsNoLowerThanTheViewThatTheProcessHasAndThatMovesNoClock() {
        long ahead = scene.clock.now() + Micros.ofMillis(500);
        main.say(new ToGateway.Have(ahead));
        main.askToOpen(scene.berth);
        scene.runMillis(100);
        assertThat(scene.clock.now()).isLessThan(ahead);
        assertThat(main.holds(scene.berth)).isFalse();

        scene.runMillis(500);

        assertThat(main.holds(scene.berth)).isTrue();
        assertThat(main.view).isGreaterThanOrEqualTo(ahead);
    }

    @Test
    void aViewFromTheFarFutureEndsTheSession() {
        main.say(new ToGateway.Have(Long.MAX_VALUE));

        assertThat(main.goodbye()).isEqualTo(Problem.Code.MALFORMED);
    }

    @Test
    void aHintNamesTheLeadersGatewayInThePacketOfTheGrant() {
        TxId id = ask(main);
        main.packets.clear();

        scene.first.tell(new ToLane.HotKey(id, 11, yard.id(), HOT));
        scene.first.tell(new ToLane.TurnReady(id, 1, 1, 0));

        assertThat(main.packets).hasSize(1);
        assertThat(main.takeOne(ToProcess.HotKey.class)).isEqualTo(new ToProcess.HotKey(yard.id(), HOT, "server11"));
    }

    @Test
    void itIsToldWhileTheGatewayHasLostItsPlaceInAFeed() {
        scene.first.feeding = false;
        scene.runMillis(600);
        assertThat(unavailableByShortcut()).containsExactly(yard.id());

        scene.first.feeding = true;
        scene.runMillis(300);
        assertThat(unavailableByShortcut()).isEmpty();
    }

    @Test
    void aShareThatOnlyShortcutsHaveIsNotCopiedUntilAProcessOpensIt() {
        scene.first.commit(yard, Scene.add("k", 1));
        ScriptedProcess lone = shortcutWithoutAMainSession();
        long view = scene.first.commit(yard, Scene.add("k", 1));
        lone.say(new ToGateway.Have(view));
        TxId id = ask(lone);
        long latest = scene.first.commit(yard, Scene.add("other", 1));
        scene.first.tell(new ToLane.TurnReady(id, 1, 1, latest));

        lone.takeOne(ToProcess.TurnGranted.class);
        assertThat(lone.entryTimes).containsExactly(latest);
        assertThat(scene.first.take(ToGroup.AskCopy.class))
                .extracting(ToGroup.AskCopy::extent)
                .containsExactly(ToGroup.AskCopy.Extent.NOTHING);
        assertThat(scene.process(yard).counters(yard)).containsEntry("k", 2L).containsEntry("other", 1L);
    }

    @Test
    void theObjectsGoOnceOnlyShortcutsHaveHeldTheShareForLongAndComeBackForAMainSession() {
        long idleMillis = GatewaySettings.DEFAULT.idleShareMicros() / 1_000 + 3_000;
        scene.first.commit(yard, Scene.add("k", 1));
        scene.first.take(ToGroup.AskCopy.class);
        scene.runMillis(idleMillis);
        assertThat(scene.first.take(ToGroup.AskCopy.class)).isEmpty();

        main.disconnect();
        scene.runMillis(idleMillis);
        assertThat(unavailableByShortcut()).isEmpty();
        scene.first.commit(yard, Scene.add("k", 1));

        assertThat(scene.process(yard).counters(yard)).containsEntry("k", 2L);
        assertThat(scene.first.take(ToGroup.AskCopy.class))
                .extracting(ToGroup.AskCopy::extent)
                .containsExactly(ToGroup.AskCopy.Extent.NOTHING, ToGroup.AskCopy.Extent.OBJECTS);
    }

    @Test
    void aShortcutWhoseViewIsOlderThanTheTailGetsNoFrameAndIsToldSo() {
        ScriptedProcess lone = shortcutWithoutAMainSession();
        TxId id = ask(lone);
        scene.first.tell(new ToLane.TurnReady(id, 1, 1, scene.first.commit(yard, Scene.add("k", 1))));

        assertThat(lone.takeOne(ToProcess.Pulse.class).unavailable()).containsExactly(yard.id());
        scene.runMillis(200);
        assertThat(lone.take(ToProcess.FrameEnd.class)).isEmpty();
    }

    /** Each such frame has a copy of its own, so many stalled shortcuts could fill the heap. */
    @Test
    void theEntriesCopiedForAStalledShortcutTakeRoomUntilItIsDropped() {
        ScriptedProcess stalled = shortcutWithoutAMainSession();
        ScriptedProcess second = stalled.fork(ToGateway.Hello.Role.SHORTCUT);
        scene.runMillis(100);
        long view = scene.first.commit(yard, Scene.add("k", 1));
        stalled.say(new ToGateway.Have(view));
        second.say(new ToGateway.Have(view));
        long latest = 0;
        for (int i = 0; i < 30; i++) {
            latest = scene.first.commit(yard, Scene.filler("k" + i, ROOM_FOR_COPIES / 20));
        }
        stalled.drain(1);
        scene.first.tell(new ToLane.TurnReady(ask(stalled), 1, 1, latest));
        assertThat(stalled.entryTimes).doesNotContain(latest);
        assertThat(stalled.take(ToProcess.FramePart.class).size()
                        + stalled.take(ToProcess.Fragment.class).size())
                .isPositive();
        second.take(ToProcess.Pulse.class);

        scene.first.tell(new ToLane.TurnReady(ask(second), 1, 1, latest));

        assertThat(second.takeOne(ToProcess.Pulse.class).unavailable()).containsExactly(yard.id());
        scene.runMillis(2_000);
        assertThat(stalled.isClosed()).isTrue();
        scene.first.tell(new ToLane.TurnReady(ask(second), 1, 1, latest));
        scene.runMillis(2_000);
        assertThat(second.entryTimes).hasSize(30);
    }

    @Test
    void anEarlyFrameWaitsForARecentView() {
        scene.settle();
        TxId id = ask(shortcut);
        scene.first.commit(yard, Scene.add("k", 1));
        scene.runMillis(1_000);
        long view = scene.first.commit(yard, Scene.add("k", 1));
        long latest = scene.first.commit(yard, Scene.add("k", 1));
        scene.first.tell(new ToLane.TurnIsNear(id));
        assertThat(shortcut.entryTimes).isEmpty();

        shortcut.say(new ToGateway.Have(view));

        assertThat(shortcut.entryTimes).containsExactly(latest);
    }

    private ScriptedProcess shortcutWithoutAMainSession() {
        scene.runMillis(100);
        main.disconnect();
        shortcut.disconnect();
        scene.runMillis(GatewaySettings.DEFAULT.idleShareMicros() / 1_000 + 3_000);
        scene.first.take(ToGroup.AskCopy.class);
        ScriptedProcess lone = main.fork(ToGateway.Hello.Role.SHORTCUT);
        scene.runMillis(100);
        return lone;
    }

    private List<Integer> unavailableByShortcut() {
        shortcut.take(ToProcess.Pulse.class);
        shortcut.probe();
        return shortcut.takeOne(ToProcess.Pulse.class).unavailable();
    }

    private TxId ask(ScriptedProcess asker) {
        TxId id = scene.newId(0);
        var claim = new Claim(yard.id(), HOT, Claim.Mode.WRITE);
        asker.say(
                new ToGateway.AskTurn(id, 1, 0, Micros.ofSeconds(1), 0, Micros.ofSeconds(10), "test", List.of(claim)));
        return id;
    }
}
