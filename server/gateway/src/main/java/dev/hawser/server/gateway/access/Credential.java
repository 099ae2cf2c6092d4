package dev.hawser.server.gateway.access;

import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.directory.Revocation;
import dev.hawser.server.directory.Revocations;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an identity was proved with. It can be withdrawn before it expires. */
@FunctionalInterface
public interface Credential {
    Credential IRREVOCABLE = revocations -> null;

    Problem EXPIRED = new Problem(Problem.Code.UNAUTHENTICATED, "the token has expired");

    /** Returns why it no longer counts, or null if it does. Sessions ask many times a second, so this must be quick. */
    @Nullable
    Problem withdrawal(Revocations revocations);

    /** Returns a time of day by which it had surely been issued. */
    default long issuedByMicros() {
        return 0;
    }

    /** Returns those of the revocations that name it. */
    default List<Revocation> revokedBy(Revocations revocations) {
        return List.of();
    }
}
