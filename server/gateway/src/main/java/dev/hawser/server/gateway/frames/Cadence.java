package dev.hawser.server.gateway.frames;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Silence;

/** Says which beats one session can do without, and when it has been too long without a frame. */
final class Cadence {
    /** With nothing else to say, a frame still moves the view this often. */
    private static final int QUIET_TICKS = 3;

    /** A process that has taken a turn keeps the full beat this long, since a stale view would make it lose again. */
    private static final int CONTENDER_TICKS = 50;

    private final Silence silence;
    private final Loop loop;
    private final Pacer pacer;
    private long lastFrameAtMicros;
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
    }

    void onTurn() {
        contendsUntilMicros = loop.nowMicros() + silence.microsOf(CONTENDER_TICKS);
    }

    boolean canSkipBeat() {
        long nowMicros = loop.nowMicros();
        int beats = nowMicros < contendsUntilMicros ? 1 : pacer.beatsPerFrame();
        // A hurried frame stands in for the beat that follows it closely.
        return nowMicros - lastFrameAtMicros < beats * pacer.beatMicros() - pacer.beatMicros() * 3 / 4;
    }

    /** Tells whether the last beat has brought a frame, and the gap to the next is no longer than this. */
    boolean isFlowingWithin(long micros) {
        long gapMicros = pacer.beatsPerFrame() * pacer.beatMicros() + pacer.beatMicros() / 4;
        return gapMicros <= micros && loop.nowMicros() - lastFrameAtMicros <= gapMicros;
    }

    boolean hasBeenQuiet() {
        return loop.nowMicros() - lastFrameAtMicros >= silence.microsOf(QUIET_TICKS);
    }
}
