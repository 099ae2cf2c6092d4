package dev.hawser.torture.rig;

import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.peers.ToLane;
import dev.hawser.server.peers.Vote;
import org.jspecify.annotations.Nullable;

/**
 * One message on its way between two servers.
 *
 * @param message what it says, if it is for a group's leader, a hub or a lane
 */
public record Sighting(int fromServer, Mailbox to, @Nullable Object message) {
    public boolean isPartFor(int group) {
        return message instanceof ToGroup.Validate && to.number() == group;
    }

    public boolean isReplicationOf(int group) {
        return to.kind() == Mailbox.Kind.RAFT && to.number() == group;
    }

    /** Tells whether it is one group's vote on its way to another. */
    public boolean isBallotFor(int group) {
        if (message instanceof ToGroup.Detour detour) {
            return detour.to() == group;
        }
        return message instanceof ToGroup.Ballot && to.number() == group;
    }

    /** Tells whether it is the group's vote, to whoever it goes. */
    public boolean isVoteOf(int group) {
        return voteOf(group) != null;
    }

    public boolean isYesOf(int group) {
        return voteOf(group) instanceof Vote.Yes || voteOf(group) instanceof Vote.Committed;
    }

    public boolean isFeedOf(int group) {
        return message instanceof ToHub.Feed feed && feed.group() == group;
    }

    public boolean carriesChanges() {
        return message instanceof ToHub.CopyChunk
                || (message instanceof ToHub.Feed feed && feed.entries().length() > 0);
    }

    private @Nullable Vote voteOf(int group) {
        Object content = message instanceof ToGroup.Detour detour ? detour.ballot() : message;
        if (content instanceof ToGroup.Ballot ballot && ballot.group() == group) {
            return ballot.vote();
        }
        return message instanceof ToLane.Voted voted && voted.group() == group ? voted.vote() : null;
    }
}
