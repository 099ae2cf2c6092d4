package dev.hawser.server.gateway.access;

import dev.hawser.kernel.objects.TxId;
import dev.hawser.server.directory.Tenancy;
import java.util.List;

/**
 * The bearer of a token.
 *
 * @param name for people, in reports and logs
 * @param owner what the ids of its transactions carry: not negative, and the same at every gateway and for every token
 *     of one name
 * @param validForMicros how long the token lasts from the moment of the check, or {@link #FOREVER}
 */
public record Identity(String name, long owner, long validForMicros, List<Grant> grants, Credential credential) {
    public static final long FOREVER = Long.MAX_VALUE;

    /** Everybody's identity in a cluster without access control. */
    public static final Identity UNRESTRICTED =
            new Identity("anonymous", 0, FOREVER, List.of(new Grant(Right.ADMIN, Grant.EVERY_SHARE)));

    public Identity {
        grants = List.copyOf(grants);
    }

    public Identity(String name, long owner, long validForMicros, List<Grant> grants) {
        this(name, owner, validForMicros, grants, Credential.IRREVOCABLE);
    }

    /** Tells whether the id is this identity's to use and to resolve. */
    public boolean owns(TxId id) {
        return id.owner() == owner;
    }

    public boolean may(Right right, String share) {
        return grants.stream().anyMatch(grant -> grant.allows(right, share));
    }

    /**
     * Tells whether it may read the history of the deleted shares that had this name before the present one. A grant with a star is for all
     * shares that ever match it, and its consumers must get past a name that is used again.
     */
    public boolean mayReadEarlierShares(String name) {
        return may(Right.ADMIN, name)
                || grants.stream().anyMatch(grant -> grant.pattern().contains("*") && grant.allows(Right.READ, name));
    }

    public Tenancy tenancy() {
        return new Tenancy(grants.stream()
                .filter(grant -> grant.right() != Right.READ)
                .map(Grant::pattern)
                .toList());
    }

    public boolean mayWriteSomewhere() {
        return grants.stream().anyMatch(grant -> grant.right() != Right.READ);
    }

    /** Tells whether it has the admin right on every share, which whatever concerns the whole cluster takes. */
    public boolean isAdmin() {
        return grants.contains(new Grant(Right.ADMIN, Grant.EVERY_SHARE));
    }
}
