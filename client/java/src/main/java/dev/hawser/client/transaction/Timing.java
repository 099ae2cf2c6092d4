package dev.hawser.client.transaction;

/** A call's deadline, and where its time has gone. */
final class Timing {
    final long deadlineMicros;

    /** How long the call may take, from its start. */
    final long allowedMicros;

    private final Calls calls;
    private long stageSinceMicros;
    private int runsEnded;
    private long bodyMicros;
    private long longestMicros;
    private long threadWaitMicros;

    Timing(Calls calls, long allowedMicros) {
        this.calls = calls;
        this.allowedMicros = allowedMicros;
        stageSinceMicros = calls.loop.nowMicros();
        deadlineMicros = stageSinceMicros + allowedMicros;
    }

    void onNewStage() {
        stageSinceMicros = calls.loop.nowMicros();
    }

    long inStageMicros(long nowMicros) {
        return nowMicros - stageSinceMicros;
    }

    /** Returns how long before its deadline the call must be sent, for the answer to come in time. */
    long marginMicros() {
        return Math.min(calls.answerMicros(), allowedMicros / 10);
    }

    /** Tells whether no more than so many margins are left. */
    boolean hasAtMostMargins(int margins) {
        return calls.loop.nowMicros() >= deadlineMicros - (margins == 0 ? 0 : margins * marginMicros());
    }

    /** Notes the end of a run that spent so long in the body. */
    void onRunEnded(int runs, long inBodyMicros, long nowMicros) {
        long tookMicros = inStageMicros(nowMicros);
        runsEnded = runs;
        bodyMicros += inBodyMicros;
        longestMicros = Math.max(longestMicros, tookMicros);
        threadWaitMicros = Math.max(0, tookMicros - inBodyMicros);
    }

    /** Tells whether a run is under way, given how many have begun. */
    boolean isInBody(int runs) {
        return runs > runsEnded;
    }

    /** Returns how long the runs that have ended spent in the body. */
    long bodyMicros() {
        return bodyMicros;
    }

    /** Returns how long the slowest run took, the wait for a thread included. */
    long longestMicros() {
        return longestMicros;
    }

    /** Returns how much of the last run was spent outside the body, waiting for the executor and then for the loop. */
    long threadWaitMicros() {
        return threadWaitMicros;
    }
}
