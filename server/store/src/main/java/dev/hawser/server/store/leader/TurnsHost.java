package dev.hawser.server.store.leader;

import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.meters.Trace;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToLane;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.safety.Decider;
import dev.hawser.server.store.turns.HotKeys;
import dev.hawser.server.store.turns.TurnKind;
import dev.hawser.server.store.turns.Turns;
import org.jspecify.annotations.Nullable;

/** Tells lanes what becomes of their turns, and gives {@link Turns} what it needs to know of the rest of its leader. */
record TurnsHost(GroupContext context, Decider decider, VoteRoutes voteRoutes, HotKeys hotKeys, Margins margins)
        implements Turns.Host {
    @Override
    public long nowMicros() {
        return context.nowMicros();
    }

    @Override
    public long unappliedWriteTo(Claim claim) {
        return decider.unappliedWriteTo(claim.share(), claim.span());
    }

    @Override
    public @Nullable Runnable grantAhead(Mailbox lane, ToGroup.QueueForTurn request, long time) {
        if (request.scope() != ToGroup.QueueForTurn.Scope.ONE_GROUP) {
            // Its lane keeps the lease, which must not run while a batch is replicated.
            return null;
        } else if (lane.server() == context.courier().self()) {
            grant(lane, request, time);
            // From the second word on, the lane can tell that a holder waits only for other groups.
            return context.isSoleGroup() ? () -> {} : () -> voteRoutes.send(lane, readyAt(request, time));
        }
        // Another server's hub is fed in haste only along with a grant, so a follower holds that until it has the
        // batch.
        // It must not pass the denial that has led to the turn.
        voteRoutes.flush();
        ToLane.TurnReady ready = readyAt(request, time);
        VoteRoutes.Ahead ahead = voteRoutes.sendAhead(lane, ready);
        return ahead == null ? null : () -> voteRoutes.send(lane, ready, ahead);
    }

    @Override
    public TurnKind kindOf(Mailbox lane, ToGroup.QueueForTurn request) {
        // While there is a lag, a late holder mostly waits for another group, and the next would wait for that too.
        if (margins.lagMicros() > 0 || !hotKeys.areWrittenBy(request, nowMicros())) {
            return TurnKind.ORDINARY;
        }
        return lane.server() == context.courier().self() ? TurnKind.HOT_AND_DIRECT : TurnKind.HOT;
    }

    @Override
    public void onBegun(TxId id) {
        context.trace().enter(id, Trace.Stage.LEADER_HOLDER);
    }

    @Override
    public long newEpoch() {
        return context.clock().now();
    }

    @Override
    public void acknowledge(Mailbox lane, ToGroup.QueueForTurn request, long epoch) {
        var queued = new ToLane.TurnQueued(request.id(), request.request(), context.group(), request.rank(), epoch);
        context.courier().send(lane, queued);
    }

    @Override
    public boolean isHot(int share, Key key) {
        return hotKeys.isHot(share, key, nowMicros());
    }

    @Override
    public void onQueues(Mailbox lane, ToLane.Queues news) {
        if (hasSwitched()) {
            context.courier().send(lane, news);
        }
    }

    @Override
    public void onNext(Mailbox lane, TxId id, long time) {
        // Only a shortcut has a use for this, and those end on the leader's own server.
        if (lane.server() == context.courier().self()) {
            context.courier().send(lane, new ToLane.TurnIsNext(id, hasSwitched() ? Math.max(1, time) : 0));
        }
    }

    @Override
    public void onNear(Mailbox lane, ToGroup.QueueForTurn request) {
        if (lane.server() == context.courier().self() && hotKeys.areWrittenBy(request, nowMicros())) {
            context.courier().send(lane, new ToLane.TurnIsNear(request.id()));
        }
    }

    @Override
    public void onPutOff(Mailbox lane, ToGroup.QueueForTurn request) {
        context.courier().send(lane, new ToLane.TurnPutOff(request.id(), request.request(), context.group()));
    }

    @Override
    public void onOverdue(Mailbox lane, ToGroup.QueueForTurn request) {
        context.courier().send(lane, new ToLane.TurnOver(request.id(), request.request(), context.group()));
    }

    @Override
    public void grant(Mailbox lane, ToGroup.QueueForTurn request, long time) {
        voteRoutes.send(lane, readyAt(request, time));
        if (hotKeys.areWrittenBy(request, nowMicros())) {
            context.courier().flush(new Mailbox(lane.server(), Mailbox.Kind.HUB, 0));
            context.courier().flush(lane);
            margins.onHotTurn();
        }
    }

    private boolean hasSwitched() {
        return context.roster().clusterVersion() >= ToLane.Queues.FIRST_VERSION;
    }

    private ToLane.TurnReady readyAt(ToGroup.QueueForTurn request, long time) {
        return new ToLane.TurnReady(request.id(), request.request(), context.group(), time);
    }
}
