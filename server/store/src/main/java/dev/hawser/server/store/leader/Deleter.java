package dev.hawser.server.store.leader;

import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToServer;
import dev.hawser.server.shares.IdRanges;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.leader.Batcher.Haste;
import dev.hawser.server.store.log.Command;
import dev.hawser.server.store.safety.GroupState;
import java.util.HashSet;
import java.util.Set;

/** Gets the deletions that the directory has decided into the group's log. */
final class Deleter {
    private final GroupContext context;
    private final GroupState state;
    private final Batcher batcher;
    private final Set<Integer> logging = new HashSet<>();
    private IdRanges lastFinished = IdRanges.NONE;

    Deleter(GroupContext context, GroupState state, Batcher batcher) {
        this.context = context;
        this.state = state;
        this.batcher = batcher;
    }

    /** While a prepared attempt still writes the share, there is no answer, and the question is repeated. */
    void onDelete(int server, ToGroup.Delete delete) {
        int share = delete.share();
        boolean waits = state.deleted().contains(share) && !state.hasEnded(share);
        if (!waits && !batcher.isFull() && logging.add(share)) {
            batcher.log(new Command.Delete(share, delete.earlier().minus(state.deleted())), Haste.NEXT, unused -> {
                logging.remove(share);
                if (state.hasEnded(share)) {
                    context.courier().send(Mailbox.ofServer(server), new ToServer.Dropped(share));
                }
            });
        }
    }

    /** Takes the shares whose deletions are finished. Nobody asks a group to drop one that had moved away, but it has a note of that. */
    void forgetMovesOf(IdRanges finished) {
        if (!finished.equals(lastFinished)) {
            lastFinished = finished;
            IdRanges news = finished.minus(state.deleted());
            for (int share : state.moves().notedAmong(finished)) {
                batcher.log(new Command.Delete(share, news), Haste.LINGER, Batcher.Callback.NONE);
                news = IdRanges.NONE;
            }
        }
    }
}
