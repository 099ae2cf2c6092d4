package dev.hawser.server.store.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.runtime.ManualLoop;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.ClosedTimes;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.LoneServer;
import dev.hawser.server.store.feed.FeedTail;
import dev.hawser.server.store.log.Batch;
import dev.hawser.server.store.safety.Applier;
import dev.hawser.server.store.safety.ScriptedGroup;
import dev.hawser.server.store.safety.Stamps;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PledgesTest {
    private final ManualLoop loop = new ManualLoop();
    private final ScriptedGroup group = new ScriptedGroup();
    private final NotingReplica replica = new NotingReplica();
    private final List<ClosedTimes> heard = new ArrayList<>();
    private final GroupContext context = new LoneServer().contextOn(loop);
    private Leader leader = new Leader(context, group.state(), new FeedTail(1 << 10), replica, 1);

    @BeforeEach
    void leadAndListenAsTheHub() {
        leader.start();
        loop.passMillis(30);
        applyTheBatchInFlight();
        context.courier()
                .open(Mailbox.Kind.HUB, 0, ToHub::read, (from, pledge) -> heard.add(((ToHub.Pledge) pledge).closed()));
    }

    @Test
    void aQuietGroupClosesThePresentWithoutABatch() {
        loop.passMillis(5);
        long wanted = wantThePresent();

        assertThat(heard).singleElement().matches(closed -> closed.lowest() == wanted);
        assertThat(replica.proposed).isEmpty();
    }

    @Test
    void aTimeThatTheNextLeaderMightUseIsLogged() {
        loop.passMillis(30);
        wantThePresent();

        assertThat(heard).isEmpty();
        assertThat(replica.proposed).hasSize(1);
    }

    @Test
    void noPledgeReachesFurtherThanTheNextLeaderWillSkip() {
        var stamps = new Stamps(group.state());
        stamps.next(Long.MAX_VALUE);

        assertThat(stamps.pledge().last()).isEqualTo(new Stamps(group.state()).next(0));
    }

    @Test
    void nothingIsPledgedBeyondABatchInFlight() {
        var stamps = new Stamps(group.state());
        long first = stamps.startBatch();
        group.apply(first, false, List.of());
        stamps.onApplied();
        stamps.next(first + 1_000);
        long second = stamps.startBatch();
        stamps.next(first + 2_000);
        assertThat(stamps.pledge().last()).isEqualTo(second);

        group.apply(second, false, List.of());
        stamps.onApplied();
        assertThat(stamps.pledge().last()).isEqualTo(first + 2_000);
    }

    @Test
    void aLowerSuggestionDoesNotTakeAPledgeBack() {
        var stamps = new Stamps(group.state());
        long pledged = stamps.pledge().last();
        stamps.next(1);

        assertThat(stamps.startBatch()).isEqualTo(pledged);
    }

    @Test
    void anUndecidedAttemptStillHoldsItsShare() {
        var vote = (Vote.Yes) Objects.requireNonNull(group.prepare(group.attempt(ScriptedGroup.put(Key.of("slot")))));
        leader.stop();
        leader = new Leader(context, group.state(), new FeedTail(1 << 10), replica, 1_000);
        leader.start();
        loop.passMillis(30);
        applyTheBatchInFlight();
        loop.passMillis(5);
        wantThePresent();

        assertThat(heard.get(0).last()).isGreaterThan(vote.proposal());
        assertThat(heard.get(0).ofShare(ScriptedGroup.SHARE)).isLessThan(vote.proposal());
    }

    @Test
    void aNextLeaderWhoseClockIsBehindWaitsUntilItCanStampAboveThePledge() {
        loop.passMillis(15);
        long pledged = wantThePresent();
        assertThat(heard).hasSize(1);
        leader.stop();

        GroupContext behind = new LoneServer().contextOn(loop);
        behind.clock().observe(group.state().last());
        var next = new Leader(behind, group.state(), new FeedTail(1 << 10), replica, 2);
        next.start();
        loop.passMillis(10);
        assertThat(replica.proposed).isEmpty();

        loop.passMillis(20);
        assertThat(Batch.decode(replica.proposed.element()).header().stamp())
                .isBetween(pledged, behind.clock().now());
    }

    @Test
    void noPledgeRestsOnAnotherLeadersBatch() {
        var stamps = new Stamps(group.state());
        group.commit(group.attempt(ScriptedGroup.put(Key.of("slot"))));

        assertThatThrownBy(stamps::pledge).isInstanceOf(AssertionError.class);
    }

    private void applyTheBatchInFlight() {
        leader.onApplied(Applier.apply(group.state(), group.state().index() + 1, replica.proposed.remove()));
        loop.settle();
    }

    private long wantThePresent() {
        long now = context.clock().now();
        leader.handle(LoneServer.ID, new ToGroup.Want(LoneServer.ID, now));
        loop.settle();
        return now;
    }
}
