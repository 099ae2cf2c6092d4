package dev.hawser.server.host.mesh;

import dev.hawser.kernel.runtime.Silence;

/**
 * Tells a path that loses all large packets from a receiver that stalls. Both leave a connection silent. But on such a path the next one
 * is greeted at once, every time, and a stall seldom ends just then. If it has, a probe soon clears the path.
 */
final class PathSuspicion {
    private static final Silence SILENCE = Silence.SHIPPED;

    private long promptUntilMicros = Long.MIN_VALUE;
    private long suspectUntilMicros = Long.MIN_VALUE;

    void onSilence(long nowMicros) {
        promptUntilMicros = nowMicros + SILENCE.resendMicros();
    }

    boolean isConfirmedByGreeting(long nowMicros) {
        boolean isPrompt = nowMicros < promptUntilMicros;
        boolean isConfirmed = isPrompt && nowMicros < suspectUntilMicros;
        suspectUntilMicros = isPrompt ? nowMicros + SILENCE.patienceMicros() : Long.MIN_VALUE;
        promptUntilMicros = Long.MIN_VALUE;
        return isConfirmed;
    }
}
