package dev.hawser.launch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Callable;

/** Judges the statuses that many callers get at once. */
final class HttpCrowd {
    private static final int MOST_CROWDS = 4;

    private HttpCrowd() {}

    /**
     * Demands that some of one crowd succeed, and that the others are told to come again or to resolve. A gateway gives a request ten seconds however
     * little processor time it has, so if all that had room ran out of time, the whole crowd does come again. One that got only 429 fails.
     */
    static void assertSomeGet(Set<Object> successes, Callable<Collection<?>> crowd) throws Exception {
        int crowds = 0;
        Set<Object> allowed = new HashSet<>(Set.of(429, 503, 504));
        allowed.addAll(successes);
        Set<Object> statuses;
        do {
            statuses = Set.copyOf(crowd.call());
            assertThat(statuses).isSubsetOf(allowed);
        } while (Collections.disjoint(statuses, successes) && !statuses.equals(Set.of(429)) && ++crowds < MOST_CROWDS);
        assertThat(statuses).containsAnyElementsOf(successes);
    }
}
