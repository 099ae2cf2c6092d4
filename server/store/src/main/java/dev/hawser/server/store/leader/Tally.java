package dev.hawser.server.store.leader;

import dev.hawser.server.peers.Vote;
import dev.hawser.server.store.state.Command;
import dev.hawser.server.store.state.Prepared;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The other groups' votes on one attempt, as far as they have come in.
 *
 * <p>A client that breaks the rules for ids can send different work under one, so some votes may be on another attempt of the same name. That may
 * spoil its own transaction, but must neither keep a group from deciding nor lead it to a time that it cannot take.
 */
final class Tally {
    final long startedAtMicros;
    boolean asked;
    long askedAtMicros;
    long votedAtMicros;
    boolean askedByOthers;
    /** Whether the command that ends this tally is on its way into the log. */
    boolean closing;

    boolean parking;

    private final List<Integer> yeses = new ArrayList<>(4);
    private long highestProposal;
    private long commitTime;
    private boolean denied;

    Tally(long nowMicros) {
        startedAtMicros = nowMicros;
        askedAtMicros = nowMicros;
        votedAtMicros = nowMicros;
    }

    void add(int group, Vote vote) {
        if (vote instanceof Vote.Yes yes) {
            if (!yeses.contains(group)) {
                yeses.add(group);
            }
            highestProposal = Math.max(highestProposal, yes.proposal());
        } else if (vote instanceof Vote.Committed committed) {
            commitTime = committed.time();
        } else {
            denied = true;
        }
    }

    List<Integer> yeses() {
        return yeses;
    }

    boolean isDenied() {
        return denied;
    }

    /** Returns the highest proposal if all the participants but this group have voted yes, or else 0. */
    long proposalOfAllOthers(List<Integer> groups) {
        int missing = groups.size() - 1;
        for (int group : yeses) {
            missing -= groups.contains(group) ? 1 : 0;
        }
        return missing == 0 ? highestProposal : 0;
    }

    /** Returns the decision on the attempt that this group prepared, or null while votes are missing. */
    @Nullable
    Command decision(Prepared prepared) {
        if (commitTime >= prepared.earliestTime()) {
            return new Command.Commit(prepared.id(), commitTime);
        }
        // A commit below this group's proposal was made without its vote, so it is that of an earlier use of the id.
        if (denied || commitTime > 0) {
            return new Command.Abort(prepared.id());
        }
        long others = proposalOfAllOthers(prepared.groups());
        return others > 0 ? new Command.Commit(prepared.id(), Math.max(others, prepared.earliestTime())) : null;
    }
}
