package dev.hawser.client.transaction;

import dev.hawser.client.connection.Alarm;
import dev.hawser.client.transaction.Call.Stage;
import dev.hawser.client.view.ShareHandle;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;

/** Looks at every call now and then, which stands in for a timer each: deadlines, repeats, and waits that have ended. */
final class Sweeper {
    private static final long SWEEP_MICROS = Micros.ofMillis(50);
    private static final long LEAST_SWEEP_GAP_MICROS = Micros.ofMillis(5);

    /** In an overload some deadline is always near. With this gap for each call, sweeps take a hundredth of the loop. */
    private static final long GAP_MICROS_PER_CALL = 4;

    /** How long a rerun may keep the process's other calls waiting in line. */
    private static final long SLOW_RUN_MICROS = Micros.ofMillis(250);

    private final Loop loop;
    private final Stages stages;
    private final Dispatcher dispatcher;
    private final Alarm alarm;

    Sweeper(Loop loop, Stages stages, Dispatcher dispatcher) {
        this.loop = loop;
        this.stages = stages;
        this.dispatcher = dispatcher;
        alarm = new Alarm(loop, this::sweep);
    }

    void onNewCall(Call call, long nowMicros) {
        alarm.ringBy(Math.min(call.deadlineMicros, nowMicros + SWEEP_MICROS));
    }

    void stop() {
        alarm.cancel();
    }

    private void sweep() {
        long now = loop.nowMicros();
        long next = now + SWEEP_MICROS;
        for (Call call : stages.all()) {
            if (now >= call.deadlineMicros) {
                stages.giveUp(call);
            } else {
                next = Math.min(next, call.deadlineMicros);
                tend(call, now);
            }
        }
        stages.viewWaits.forgetEnded();
        dispatcher.sendUnsent();
        if (stages.count() > 0) {
            alarm.ringBy(Math.max(next, now + leastGapMicros()));
        }
    }

    private long leastGapMicros() {
        return Math.min(SWEEP_MICROS, Math.max(LEAST_SWEEP_GAP_MICROS, stages.count() * GAP_MICROS_PER_CALL));
    }

    private void tend(Call call, long now) {
        if (call.isInFlight() && now - call.stageSinceMicros < SWEEP_MICROS / 2) {
            // That is nearly every call of a busy process, and nothing can be due for it yet.
            return;
        }
        if (call.stage != Stage.IN_LOBBY && now - call.stageSinceMicros > SLOW_RUN_MICROS) {
            // A seeker that is stuck says nothing of the share's other keys.
            stages.lobbies.leave(call);
        }
        switch (call.stage) {
            case RUNNING -> {
                if (now - call.stageSinceMicros > SLOW_RUN_MICROS) {
                    stages.lines.leave(call);
                    // A slow body is its own affair, but one that has yet to get a thread shows that the process is
                    // overloaded.
                    stages.sender.setTakesRoom(call, call.runs == call.runsBefore);
                }
            }
            case SENT -> {
                if (!(call.submission().attempt.writesNothing() && stages.endIfRefused(call))) {
                    stages.sender.resendIfDue(call, now);
                }
            }
            case ADOPTING, AWAITING_TOKEN, UNSENT, HELD_BACK -> stages.endIfRefused(call);
            case IN_LINE, IN_LOBBY, AWAITING_TURN -> {
                if (!stages.endIfRefused(call) && stages.sender.isTooLateToWait(call, now)) {
                    stages.giveUp(call);
                }
            }
            case IN_DOUBT -> dispatcher.reviewDoubt(call);
            case COMMITTED -> {
                if (call.submission().shares.stream().allMatch(ShareHandle::isClosed)) {
                    stages.giveUp(call);
                }
            }
            case AWAITING_CHANGE, DONE -> {}
        }
    }
}
