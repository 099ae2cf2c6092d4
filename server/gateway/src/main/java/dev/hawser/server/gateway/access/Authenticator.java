package dev.hawser.server.gateway.access;

import dev.hawser.kernel.wire.Problem;
import org.jspecify.annotations.Nullable;

/** Turns the token that a process presents into an identity. Any loop may call it, and it must not block. */
public interface Authenticator {
    /** No hello has room for more. Parsing can take a hundred times a token's size, and comes before any proof. */
    int MAX_TOKEN_CHARS = 16 << 10;

    Problem TOKEN_TOO_LONG = new Problem(Problem.Code.UNAUTHENTICATED, "The token is longer than 16 KB.");

    /** Lets everybody do everything, for a cluster without access control. */
    Authenticator ALLOW_ALL = (token, answer) -> answer.accept(Identity.UNRESTRICTED);

    /** Checks the token, and calls exactly one method of the answer, now or later and on any thread. */
    void authenticate(String token, Answer answer);

    /** Does the same for the next token of a session. However many of these wait, they must not hold up a newcomer's. */
    default void renew(String token, Answer answer) {
        authenticate(token, answer);
    }

    /** Tells whether it has any key to check tokens with. */
    default boolean canAcceptAnyToken() {
        return true;
    }

    /** Returns null unless it fetches its keys from an address. */
    default @Nullable SharedKeys sharedKeys() {
        return null;
    }

    /** Takes the result of a check. */
    interface Answer {
        void accept(Identity identity);

        /**
         * Turns the token down.
         *
         * @param problem {@code UNAUTHENTICATED} for a bad token, or {@code TRY_ELSEWHERE} if it cannot be checked now
         */
        void reject(Problem problem);
    }
}
