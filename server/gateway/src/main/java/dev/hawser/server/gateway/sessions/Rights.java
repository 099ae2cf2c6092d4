package dev.hawser.server.gateway.sessions;

import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.gateway.access.Identity;
import dev.hawser.server.gateway.access.Right;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Checks rights on several shares at once. */
final class Rights {
    private Rights() {}

    /** Returns the problem if the identity lacks the right on one of the shares, or null. */
    static @Nullable Problem lacking(Identity identity, Right right, List<String> shares) {
        for (String share : shares) {
            if (!identity.may(right, share)) {
                String name = right.name().toLowerCase(Locale.ROOT);
                return new Problem(Problem.Code.FORBIDDEN, "the token grants no " + name + " right on " + share);
            }
        }
        return null;
    }

    static List<String> names(List<ShareEntry> shares) {
        return shares.stream().map(ShareEntry::name).toList();
    }
}
