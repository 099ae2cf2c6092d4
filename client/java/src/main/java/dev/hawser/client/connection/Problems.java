package dev.hawser.client.connection;

import dev.hawser.AccessDeniedException;
import dev.hawser.HawserException;
import dev.hawser.RefusalReason;
import dev.hawser.UnavailableException;
import dev.hawser.kernel.wire.Problem;

/** Turns what a gateway says into what an application is told. */
public final class Problems {
    private Problems() {}

    public static HawserException toException(Problem problem) {
        return switch (toRefusal(problem)) {
            case DENIED -> new AccessDeniedException(problem.text());
            case UNAVAILABLE, OVERLOADED -> new UnavailableException(problem.text());
            default -> new HawserException(problem.text());
        };
    }

    public static RefusalReason toRefusal(Problem problem) {
        return switch (problem.code()) {
            case UNAUTHENTICATED, FORBIDDEN -> RefusalReason.DENIED;
            case OVERLOADED -> RefusalReason.OVERLOADED;
            case UNAVAILABLE, TRY_ELSEWHERE -> RefusalReason.UNAVAILABLE;
            case MALFORMED, WRONG_VERSION, WRONG_CLUSTER, NO_SUCH_SHARE, INVALID -> RefusalReason.INVALID;
        };
    }
}
