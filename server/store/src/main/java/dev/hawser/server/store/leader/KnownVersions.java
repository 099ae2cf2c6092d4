package dev.hawser.server.store.leader;

import dev.hawser.replication.Replica;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.store.GroupContext;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds a version of the directory that is no earlier than any note of a deletion which the log may have lost to old disks.
 *
 * <p>Such a loss takes a majority of the voters. Each of them has restarted, and has read the directory before it let a leader be elected.
 * So it is enough to hear from a majority in this term.
 */
final class KnownVersions {
    private final GroupContext context;
    private final Replica replica;

    /** It is random, as a group on old disks uses terms again. */
    private final long request;

    private final Set<Integer> heard = new HashSet<>();
    private long highest;
    private boolean hasMajority;

    KnownVersions(GroupContext context, Replica replica) {
        this.context = context;
        this.replica = replica;
        request = context.loop().random().nextLong();
    }

    /** It must be called at every tick. */
    void ask() {
        if (hasMajority) {
            return;
        }
        note(context.courier().self(), context.roster().risingVersion());
        replica.status().voters().stream()
                .filter(voter -> !heard.contains(voter))
                .forEach(voter -> context.sendToReplica(voter, new ToGroup.AskVersion(request)));
    }

    void onVersion(int server, ToGroup.Version answer) {
        if (answer.request() == request && !hasMajority) {
            note(server, answer.version());
        }
    }

    /** Tells whether the version is known to be as late as all notes that may have been lost. */
    boolean areCoveredBy(long version) {
        return hasMajority && highest <= version;
    }

    private void note(int server, long version) {
        heard.add(server);
        highest = Math.max(highest, version);
        List<Integer> voters = replica.status().voters();
        hasMajority = 2 * voters.stream().filter(heard::contains).count() > voters.size();
    }
}
