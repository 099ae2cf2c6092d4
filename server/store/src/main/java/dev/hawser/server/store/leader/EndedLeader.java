package dev.hawser.server.store.leader;

import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.replication.Replica;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.directory.Merges;
import dev.hawser.server.peers.FinalPiece;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToServer;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.safety.GroupCheckpoint;
import dev.hawser.server.store.safety.GroupState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One term of leading a group that has ended its log. It logs nothing, answers from the final state, and hands that to the survivor. */
public final class EndedLeader {
    private final GroupContext context;
    private final GroupState state;
    private final FinalAnswers answers;
    private final long pass;
    private GroupCheckpoint rest;
    private @Nullable FinalPiece latest;

    public EndedLeader(GroupContext ofReplica, GroupState state, Replica replica, int term) {
        context = ofReplica.forOneTerm();
        this.state = state;
        answers = new FinalAnswers(context, context.group(), state, replica::stopFork);
        pass = context.loop().random().nextLong() | 1;
        rest = freeze();
        Bookmark end = state.bookmark(context.group());
        // It will never have an undecided attempt again, so it holds no other group's floor back.
        var leading = new ToServer.Leading(context.group(), term, Long.MAX_VALUE, 0, 0, end.era(), end.index(), false);
        context.sendToAllServers(leading);
        context.loop().every(context.paths().silence().tickMicros(), () -> context.sendToAllServers(leading));
    }

    public void handle(int server, ToGroup message) {
        if (message instanceof ToGroup.AskFinalState ask) {
            var answer = new ToGroup.FinalState(pass, piece(ask.pass() == pass ? ask.number() : 0));
            context.courier().send(new Mailbox(server, Mailbox.Kind.GROUP, Merges.SURVIVOR), answer);
        } else {
            answers.handle(server, message);
        }
    }

    public void stop() {
        context.endTerm();
    }

    private FinalPiece piece(int number) {
        if (latest != null && latest.number() > number) {
            rest = freeze();
            latest = null;
        }
        while (latest == null || (latest.number() < number && !latest.last())) {
            latest = cut(latest == null ? 0 : latest.number() + 1);
        }
        return latest;
    }

    private FinalPiece cut(int number) {
        List<Slice> chunks = new ArrayList<>();
        byte[] chunk;
        int bytes = 0;
        do {
            chunk = rest.nextChunk();
            if (chunk != null) {
                chunks.add(Slice.of(chunk));
                bytes += chunk.length;
            }
        } while (chunk != null && bytes < context.settings().chunkBytes());
        return new FinalPiece(context.group(), state.highestTime(), number, chunk == null, chunks);
    }

    private GroupCheckpoint freeze() {
        return GroupCheckpoint.withoutShares(state, context.settings().chunkBytes());
    }
}
