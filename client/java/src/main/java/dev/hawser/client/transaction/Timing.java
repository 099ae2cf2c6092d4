package dev.hawser.client.transaction;

import dev.hawser.StageListener;
import dev.hawser.TransactionStage;
import dev.hawser.client.threads.ListenerFailures;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A call's deadline, and where its time has gone. */
final class Timing {
    final long deadlineMicros;

    /** How long the call may take, from its start. */
    final long allowedMicros;

    private final Calls calls;

    /** When a run that has yet to get a thread is no longer worth one. */
    private volatile long runByMicros;

    private long stageSinceMicros;
    private int runsEnded;
    private long bodyMicros;
    private long lastBodyMicros;
    private long longestBodyMicros;
    private long threadWaitMicros;
    private boolean hasWaitedForSession;

    /** How long it has waited behind its own process's calls in stages that have ended. */
    private long inLineMicros;

    Timing(Calls calls, long allowedMicros) {
        this.calls = calls;
        this.allowedMicros = allowedMicros;
        stageSinceMicros = calls.loop.nowMicros();
        deadlineMicros = stageSinceMicros + allowedMicros;
        runByMicros = deadlineMicros;
    }

    void onNewStage(Stage ended, Stage next, @Nullable StageListener listener) {
        long nowMicros = calls.clock.nowMicros();
        long tookMicros = inStageMicros(nowMicros);
        stageSinceMicros = nowMicros;
        inLineMicros += ended.isInLine() ? tookMicros : 0;
        hasWaitedForSession |= next == Stage.QUEUED && !calls.hasSession();
        try {
            if (listener != null && ended != Stage.DONE) {
                listener.onStageEnded(publicStage(ended, next), TimeUnit.MICROSECONDS.toNanos(tookMicros));
            }
        } catch (Throwable failure) {
            ListenerFailures.report("A listener for the stages of a transaction failed", failure);
        }
    }

    private TransactionStage publicStage(Stage ended, Stage next) {
        return switch (ended) {
            case RUNNING -> runsEnded > 1 ? TransactionStage.RERUNNING : TransactionStage.RUNNING;
            case QUEUED -> TransactionStage.QUEUED;
            case IN_ORDER, IN_LINE -> TransactionStage.IN_LINE;
            case AWAITING_TURN, HELD_BACK -> TransactionStage.AWAITING_TURN;
            case SENT -> next == Stage.COMMITTED ? TransactionStage.SENT : TransactionStage.SENT_IN_VAIN;
            case COMMITTED -> TransactionStage.AWAITING_VIEW;
            default -> TransactionStage.OTHER_WAIT;
        };
    }

    long inStageMicros(long nowMicros) {
        return nowMicros - stageSinceMicros;
    }

    /** Returns how long before its deadline the call must be sent, for the answer to come in time. */
    long marginMicros() {
        return Math.min(calls.answerMicros(), allowedMicros / 10);
    }

    /** An attempt that was sent at the last moment would turn a plain no into an unknown. One that has not waited may take that risk. */
    boolean isTooLateToSend(boolean hasNotWaited) {
        long leftMicros = deadlineMicros - calls.clock.nowMicros();
        return leftMicros <= 0 || (!hasNotWaited && leftMicros <= neededForAnswerMicros());
    }

    /** The margin of a short deadline may be less than the link alone takes, and any may be less than a busy group does. */
    private long neededForAnswerMicros() {
        long linkMicros = calls.connection.probes().nextRoundTripMicros();
        long busyMicros = calls.admission.isHeldBack() ? busyMarginMicros() : 0;
        return Math.min(calls.answerMicros(), Math.max(busyMicros, marginMicros() + linkMicros));
    }

    boolean hasMostOfItsTime() {
        return deadlineMicros - calls.loop.nowMicros() > allowedMicros / 2;
    }

    /** Tells whether most of its time has gone to waiting behind its own process's calls, and a line has lately had to refuse some. */
    boolean wasBehindBacklog(Stage stage) {
        long nowMicros = calls.loop.nowMicros();
        long waitedMicros = inLineMicros + (stage.isInLine() ? inStageMicros(nowMicros) : 0);
        return waitedMicros > allowedMicros / 2 && calls.lineRefusedAtMicros > nowMicros - allowedMicros / 2;
    }

    boolean hasWaitedForSession() {
        return hasWaitedForSession;
    }

    /**
     * Tells whether a call at the front of the admission's queue should leave its room to the next. It must have clearly more time than
     * sending takes. Else a queue as long as the deadline would run every body, and send none.
     */
    boolean isTooLateToBegin(boolean hasRun) {
        long leftMicros = deadlineMicros - calls.clock.nowMicros();
        long runMicros = hasRun ? 0 : Math.min(2 * calls.admission.runMicros(), busyMarginMicros());
        return leftMicros <= neededForAnswerMicros() + runMicros
                || (calls.admission.isHeldBack() && !hasTimeForABusyGatewayAfter(0));
    }

    /** The executor has a queue too, at whose front the call must still have time for its body and its answer. */
    void onLetInToRun() {
        long neededMicros = neededForAnswerMicros();
        long spareMicros = deadlineMicros - calls.clock.nowMicros() - neededMicros;
        runByMicros = deadlineMicros - neededMicros - Math.min(neededMicros, spareMicros / 2);
    }

    /** Any thread may call it. */
    boolean isTooLateToRun() {
        return calls.loop.nowMicros() >= runByMicros;
    }

    /** A gateway that is behind can take seconds to answer, so the usual margin would leave many outcomes unknown. */
    boolean hasTimeForABusyGatewayAfter(long micros) {
        return deadlineMicros - calls.clock.nowMicros() - micros >= busyMarginMicros();
    }

    private long busyMarginMicros() {
        return allowedMicros / 3;
    }

    /** Tells whether no more than so many margins are left. */
    boolean hasAtMostMargins(int margins) {
        return calls.loop.nowMicros() >= deadlineMicros - (margins == 0 ? 0 : margins * marginMicros());
    }

    /** Notes the end of a run that spent so long in the body. */
    void onRunEnded(int runs, long inBodyMicros, long nowMicros) {
        long tookMicros = inStageMicros(nowMicros);
        runsEnded = runs;
        if (runByMicros != deadlineMicros) {
            runByMicros = deadlineMicros;
        }
        bodyMicros += inBodyMicros;
        lastBodyMicros = inBodyMicros;
        longestBodyMicros = Math.max(longestBodyMicros, inBodyMicros);
        threadWaitMicros = Math.max(0, tookMicros - inBodyMicros);
        calls.threadWaits.add(threadWaitMicros);
        calls.admission.onRun(tookMicros);
    }

    /** Returns how long the runs that have ended spent in the body. */
    long bodyMicros() {
        return bodyMicros;
    }

    long lastBodyMicros() {
        return lastBodyMicros;
    }

    long longestBodyMicros() {
        return longestBodyMicros;
    }

    /** Returns how long the next run may take, with the process's usual wait for a thread. */
    long nextRunMicros() {
        return longestBodyMicros + calls.threadWaits.expectedMicros();
    }

    /** Returns how much of the last run was spent outside the body, waiting for the executor and then for the loop. */
    long threadWaitMicros() {
        return threadWaitMicros;
    }
}
