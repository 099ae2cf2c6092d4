package dev.hawser.server.store.leader;

import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.commit.Found;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.Vote;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/** The last noes with which this leader has ended calls. The ledger keeps only their reasons, and a lost one should be repeated whole. */
final class RecentNoes {
    private static final int MAX_BYTES = 64 << 10;
    private static final int BYTES_PER_ENTRY = 200;

    private final Map<AttemptId, Vote.No> noes = new LinkedHashMap<>();
    private int bytes;

    void note(AttemptId attempt, Vote.No no) {
        Denial denial = no.denial();
        if (denial.share() == 0 || denial.reason().isWorthRetrying() || noes.putIfAbsent(attempt, no) != null) {
            return;
        }
        bytes += bytesOf(denial);
        for (Iterator<Vote.No> oldest = noes.values().iterator(); bytes > MAX_BYTES; oldest.remove()) {
            bytes -= bytesOf(oldest.next().denial());
        }
    }

    /** Returns the same vote for the same reason, with the key that it first had if that is still known. */
    Vote completed(AttemptId attempt, Vote vote) {
        if (vote instanceof Vote.No no && no.denial().share() == 0) {
            Vote.No first = noes.get(attempt);
            if (first != null && first.denial().reason() == no.denial().reason()) {
                return first;
            }
        }
        return vote;
    }

    private static int bytesOf(Denial denial) {
        Found found = denial.found();
        byte[] object = found == null ? null : found.object();
        return BYTES_PER_ENTRY + denial.key().bytes().length + (object == null ? 0 : object.length);
    }
}
