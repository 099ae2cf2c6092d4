package dev.hawser.server.gateway.access;

import dev.hawser.server.directory.Revocation;
import dev.hawser.server.directory.Revocations;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Counts the sessions that the latest revocations have ended, so that an operator learns whether one has hit anybody. */
public final class EndedSessions {
    /** Every report of the gateway carries them. */
    private static final int MAX_REVOCATIONS = 16;

    private static final int MAX_IDENTITIES = 3;

    private final List<Count> counts = new ArrayList<>();

    /** The sessions that one revocation has ended, and the first few of their identities. */
    public record Count(Revocation revocation, int sessions, List<String> identities) {
        public static Count none(Revocation revocation) {
            return new Count(revocation, 0, List.of());
        }

        public Count plus(Count other) {
            return new Count(
                    revocation,
                    sessions + other.sessions,
                    Stream.concat(identities.stream(), other.identities.stream())
                            .distinct()
                            .limit(MAX_IDENTITIES)
                            .toList());
        }
    }

    /** Counts a session that ends, for each revocation that names its token. */
    public void add(Identity identity, Revocations inForce) {
        for (Revocation revocation : identity.credential().revokedBy(inForce)) {
            Count before = counts.stream()
                    .filter(count -> count.revocation.equals(revocation))
                    .findAny()
                    .orElse(Count.none(revocation));
            counts.remove(before);
            counts.add(before.plus(new Count(revocation, 1, List.of(identity.name()))));
            if (counts.size() > MAX_REVOCATIONS) {
                counts.remove(0);
            }
        }
    }

    /** Returns the counts, and forgets those of revocations that have been lifted, as the same may be given again. */
    public List<Count> report(Revocations inForce) {
        counts.removeIf(count -> !inForce.all().contains(count.revocation));
        return List.copyOf(counts);
    }
}
