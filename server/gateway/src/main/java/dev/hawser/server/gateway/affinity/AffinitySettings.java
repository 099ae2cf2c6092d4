package dev.hawser.server.gateway.affinity;

import dev.hawser.kernel.runtime.Micros;

/**
 * How processes are spread over gateways.
 *
 * @param steadyMicros how long a gateway must have been ready before working processes are moved to it. With {@link Long#MAX_VALUE}
 *     nobody is ever referred
 * @param tolerance the fraction by which a gateway's load may be over the mean while it still takes processes. It gives them away
 *     at twice that
 * @param movesAtOnce how many of a gateway's working processes may be on their way to others
 * @param dearBytes a process with more in its shares is not moved for the sake of load. A busy group hands out the default in 8 s, and
 *     the process would give up before its next gateway had copied much more
 */
public record AffinitySettings(long steadyMicros, double tolerance, int movesAtOnce, long dearBytes) {
    public static final AffinitySettings DEFAULT = new AffinitySettings(Micros.ofSeconds(15), 0.125, 16, 256 << 20);

    public AffinitySettings withSteady(long micros) {
        return new AffinitySettings(micros, tolerance, movesAtOnce, dearBytes);
    }
}
