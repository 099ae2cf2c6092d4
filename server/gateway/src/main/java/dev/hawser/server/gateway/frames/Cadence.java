package dev.hawser.server.gateway.frames;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Silence;

/** Says when one session needs its next beat, and when it has been too long without a frame. */
final class Cadence {
    /** With nothing else to say, a frame still moves the view this often. */
    private static final int QUIET_TICKS = 3;

    /** A process that has taken a turn keeps the full beat this long, since a stale view would make it lose again. */
    private static final int CONTENDER_TICKS = 50;

    private static final long LONG_AGO_MICROS = Long.MIN_VALUE / 2;

    private final Silence silence;
    private final Loop loop;
    private final Pacer pacer;
    private long lastFrameAtMicros;
    private boolean isLastFrameOffBeat;
    private long contendsUntilMicros = Long.MIN_VALUE;

    /** A session that resumes with shares is owed a frame from the start. */
    Cadence(Loop loop, Pacer pacer, boolean resumes, Silence silence) {
        this.silence = silence;
        this.loop = loop;
        this.pacer = pacer;
        this.lastFrameAtMicros = loop.nowMicros() - (resumes ? silence.microsOf(QUIET_TICKS) : 0);
    }

    void onFrame() {
        lastFrameAtMicros = loop.nowMicros();
        isLastFrameOffBeat = true;
    }

    void onTurn() {
        contendsUntilMicros = loop.nowMicros() + silence.microsOf(CONTENDER_TICKS);
    }

    /** Returns the moment that is a beat after a frame which has been hurried since the last call, or else one long ago. */
    long takePutOff() {
        long micros = isLastFrameOffBeat ? lastFrameAtMicros + beatMicros(lastFrameAtMicros) : LONG_AGO_MICROS;
        isLastFrameOffBeat = false;
        return micros;
    }

    /** Hears that a beat has run, with any frame that it has made, and returns the gap to the next. */
    long onBeat(long dueMicros) {
        isLastFrameOffBeat = false;
        return beatMicros(dueMicros);
    }

    private long beatMicros(long nowMicros) {
        return nowMicros < contendsUntilMicros ? pacer.beatMicros() : pacer.watchersBeatMicros();
    }

    /** Tells whether the last beat has brought a frame, and the gap to the next is no longer than this. */
    boolean isFlowingWithin(long micros) {
        long gapMicros = pacer.watchersBeatMicros() + pacer.slackMicros();
        return gapMicros <= micros && loop.nowMicros() - lastFrameAtMicros <= gapMicros;
    }

    boolean hasBeenQuiet() {
        return loop.nowMicros() - lastFrameAtMicros >= silence.microsOf(QUIET_TICKS);
    }
}
