package dev.hawser.server.store.safety;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.commit.PlainParts;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.Vote;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Judges {@link Guard.Follows}, by the latest links that this term has decided.
 *
 * <p>A link passes only if the commit of the one that it names lies earlier in the same log, so a batch that is lost takes both or only the
 * later. Forgetting is safe, since it can only deny. So nothing of this is stored, and a new leader begins with none.
 */
final class Chains {
    private static final int MOST_REMEMBERED = 16_384;

    /** Whether each has committed, or is only prepared. The oldest is first. */
    private final Map<AttemptId, Boolean> links = new LinkedHashMap<>();

    /** Tells whether all that the attempt names are known to have committed. */
    boolean allows(Attempt attempt) {
        return attempt.parts().stream()
                .flatMap(part -> part.guards().stream())
                .allMatch(guard -> !(guard instanceof Guard.Follows link)
                        || holds(link, attempt.id().owner()));
    }

    static boolean hasLink(Attempt attempt) {
        if (attempt.parts() instanceof PlainParts) {
            return false;
        }
        for (Part part : attempt.parts()) {
            for (Guard guard : part.guards()) {
                if (guard instanceof Guard.Follows) {
                    return true;
                }
            }
        }
        return false;
    }

    void onVote(Attempt link, Vote vote) {
        if (vote instanceof Vote.No) {
            return;
        }
        links.put(new AttemptId(link.id(), link.number()), vote instanceof Vote.Committed);
        if (links.size() > MOST_REMEMBERED) {
            links.remove(links.keySet().iterator().next());
        }
    }

    /** Hears of the commit of any attempt that was prepared. */
    void onCommit(AttemptId attempt) {
        if (!links.isEmpty()) {
            links.replace(new AttemptId(attempt.id(), attempt.number()), true);
        }
    }

    private boolean holds(Guard.Follows link, long owner) {
        return link.attempt() == 0
                || links.getOrDefault(
                        new AttemptId(new TxId(owner, link.origin(), link.birth()), link.attempt()), false);
    }
}
