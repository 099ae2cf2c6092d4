package dev.hawser.server.gateway.access;

import dev.hawser.kernel.wire.Problem;

/** Turns the token that a process presents into an identity. Any loop may call it, and it must not block. */
public interface Authenticator {
    /** Lets everybody do everything, for a cluster without access control. */
    Authenticator ALLOW_ALL = (token, answer) -> answer.accept(Identity.UNRESTRICTED);

    /** Checks the token, and calls exactly one method of the answer, now or later and on any thread. */
    void authenticate(String token, Answer answer);

    /** Does the same for the next token of a session. However many of these wait, they must not hold up a newcomer's. */
    default void renew(String token, Answer answer) {
        authenticate(token, answer);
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
