package dev.hawser.server.store.turns;

import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.ToGroup;
import java.util.ArrayList;
import java.util.List;

/** One transaction's place in the queues for the keys that it claims. */
final class Ticket {
    final ToGroup.QueueForTurn request;
    /** Younger tickets that need no second look until this one has left. */
    final List<Ticket> behind = new ArrayList<>();

    Mailbox lane;
    long renewedAtMicros;
    boolean left;
    boolean granted;
    long grantedAtMicros;

    Ticket(ToGroup.QueueForTurn request, Mailbox lane, long nowMicros) {
        this.request = request;
        this.lane = lane;
        renewedAtMicros = nowMicros;
    }

    List<Claim> claims() {
        return request.claims();
    }

    boolean isOlderThan(Ticket other) {
        return isOlderThan(other.request.rank(), other.request.id());
    }

    /** Every group sees the same ranks and ids, and so the same order, which rules out deadlock. */
    boolean isOlderThan(long rank, TxId id) {
        int byId = request.id().compareTo(id);
        return byId != 0 && (request.rank() != rank ? request.rank() < rank : byId < 0);
    }
}
