package dev.hawser.server.store.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.runtime.ManualLoop;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.LoneServer;
import dev.hawser.server.store.feed.FeedTail;
import dev.hawser.server.store.state.ScriptedGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PledgesTest {
    private final ManualLoop loop = new ManualLoop();
    private final GroupContext context = new LoneServer().contextOn(loop);
    private final ScriptedGroup group = new ScriptedGroup();
    private final NotingReplica replica = new NotingReplica();
    private final Batcher batcher = new Batcher(context, replica, new Stamps(loop::nowMicros, context.clock()));
    private final Pledges pledges = new Pledges(context, group.state(), batcher);
    private final List<ToHub.Pledge> heard = new ArrayList<>();

    @BeforeEach
    void listenAsTheHub() {
        context.courier().open(Mailbox.Kind.HUB, 0, ToHub::read, (from, pledge) -> heard.add((ToHub.Pledge) pledge));
    }

    @Test
    void aQuietGroupClosesThePresentWithoutABatch() {
        loop.passMillis(5);

        long wanted = wantThePresent();

        assertThat(heard).singleElement().matches(pledge -> pledge.closed().lowest() == wanted);
        assertThat(replica.batches).isZero();
    }

    @Test
    void aTimeThatTheNextLeaderMightUseIsLogged() {
        loop.passMillis(1_000);

        wantThePresent();

        assertThat(heard).isEmpty();
        assertThat(replica.batches).isOne();
        assertThat(pledges.closed().last()).isEqualTo(pledges.limit());
    }

    @Test
    void nothingIsPledgedBeyondABatchInFlight() {
        batcher.afterNextBatch(() -> {});
        loop.passMillis(5);

        long wanted = wantThePresent();

        assertThat(heard).isEmpty();
        assertThat(pledges.closed().last()).isEqualTo(batcher.inFlight().clock());
        batcher.onApplied(List.of(), () -> assertThat(pledges.closed().last()).isEqualTo(wanted));
    }

    @Test
    void anUndecidedAttemptStillHoldsItsShare() {
        var vote = (Vote.Yes) Objects.requireNonNull(group.prepare(group.attempt(ScriptedGroup.put(Key.of("slot")))));
        loop.passMillis(5);

        assertThat(pledges.closed().last()).isGreaterThan(vote.proposal());
        assertThat(pledges.closed().ofShare(ScriptedGroup.SHARE)).isLessThan(vote.proposal());
    }

    @Test
    void aNextLeaderWhoseClockIsBehindWaitsUntilItCanStampAboveThePledge() {
        loop.passMillis(20);
        long pledged = pledges.closed().last();

        GroupContext behind = new LoneServer().contextOn(loop);
        var next = new Leader(behind, group.state(), new FeedTail(1 << 10), replica, 2);
        next.start();
        loop.passMillis(10);
        assertThat(replica.batches).isZero();

        loop.passMillis(20);
        assertThat(next.inFlight().clock()).isBetween(pledged, behind.clock().now());
    }

    private long wantThePresent() {
        long now = context.clock().now();
        pledges.onWant(new ToGroup.Want(LoneServer.ID, now));
        loop.settle();
        return now;
    }
}
