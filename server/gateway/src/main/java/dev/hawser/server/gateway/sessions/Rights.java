package dev.hawser.server.gateway.sessions;

import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.directory.Catalog;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.gateway.access.Identity;
import dev.hawser.server.gateway.access.Right;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Checks rights on several shares at once. */
final class Rights {
    private Rights() {}

    /** Returns the problem if the identity lacks the right on one of the shares, whose names it knows, or null. */
    static @Nullable Problem lacking(Identity identity, Right right, List<String> shares) {
        for (String share : shares) {
            if (!identity.may(right, share)) {
                return forbidden(right, share);
            }
        }
        return null;
    }

    /** Does the same for shares that may have been asked for by id. It takes the read right to learn a share's name. */
    static @Nullable Problem lackingOnFound(Identity identity, Right right, List<ShareEntry> shares) {
        for (ShareEntry share : shares) {
            if (!identity.may(right, share.name())) {
                boolean mayKnowName = identity.may(Right.READ, share.name());
                return forbidden(right, mayKnowName ? share.name() : "the share with the id " + share.id());
            }
        }
        return null;
    }

    private static Problem forbidden(Right right, String share) {
        String name = right.name().toLowerCase(Locale.ROOT);
        return new Problem(Problem.Code.FORBIDDEN, "the token grants no " + name + " right on " + share);
    }

    /** A backup takes what its session is shown for all that there is. So this holds for each of a session's tokens. */
    static @Nullable Problem toBe(Identity identity, boolean isOperator) {
        return isOperator && !identity.isAdmin()
                ? new Problem(Problem.Code.FORBIDDEN, "an operator's session takes the admin right on every share")
                : null;
    }

    /** Returns why a session may not have these shares open, or null. */
    static @Nullable Problem toOpen(Identity identity, boolean isOperator, List<ShareEntry> shares, Catalog catalog) {
        Problem lacking = lackingOnFound(identity, Right.READ, shares);
        if (lacking != null || isOperator) {
            return lacking;
        }
        return shares.stream()
                .filter(share -> catalog.closedShares().contains(share.id()))
                .findFirst()
                .map(share -> new Problem(
                        Problem.Code.UNAVAILABLE,
                        "a recovery may have lost commits of share '%s', so it is closed until an operator has run 'hawser recover reopen'"
                                .formatted(share.name())))
                .orElse(null);
    }
}
