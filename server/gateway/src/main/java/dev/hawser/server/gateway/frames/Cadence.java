package dev.hawser.server.gateway.frames;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Silence;

/**
 * Says when one session needs its next beat, and when it has been too long without a frame.
 *
 * <p>Only a session that is <em>flooded</em>, which means that beat after beat has changes for it, is ever made to wait longer than was
 * set. Any other costs few packets anyway.
 */
final class Cadence {
    /** With nothing else to say, a frame still moves the view this often. */
    private static final int QUIET_TICKS = 3;

    /** A process that has taken a turn keeps the full beat this long, since a stale view would make it lose again. */
    private static final int CONTENDER_TICKS = 50;

    /** A process that is short of time says so with each probe, and one or two of those may be late. */
    private static final int BUSY_PROBES = 4;

    private static final int FLOODED_FROM_BEATS = 4;
    private static final long LONG_AGO_MICROS = Long.MIN_VALUE / 2;

    private final Silence silence;
    private final Loop loop;
    private final Pacer pacer;
    private final ShareSet open;
    private final Joins joins;
    private long lastFrameAtMicros;
    private boolean isLastFrameOffBeat;
    private long contendsUntilMicros = Long.MIN_VALUE;
    private long busyUntilMicros = Long.MIN_VALUE;
    private boolean hasHadChanges;
    private boolean isFloodedAndHot;
    private int beatsWithChanges;
    private long gapMicros;

    /** A session that resumes with shares is owed a frame from the start. */
    Cadence(Loop loop, Pacer pacer, boolean resumes, Silence silence, ShareSet open, Joins joins) {
        this.silence = silence;
        this.loop = loop;
        this.pacer = pacer;
        this.open = open;
        this.joins = joins;
        this.gapMicros = pacer.beatMicros();
        this.lastFrameAtMicros = loop.nowMicros() - (resumes ? silence.microsOf(QUIET_TICKS) : 0);
    }

    /** Hears that a frame which is not empty has been begun. */
    void onChanges() {
        hasHadChanges = true;
    }

    void onFrame() {
        lastFrameAtMicros = loop.nowMicros();
        isLastFrameOffBeat = true;
    }

    void onTurn() {
        contendsUntilMicros = loop.nowMicros() + silence.microsOf(CONTENDER_TICKS);
    }

    /** Hears that the process is short of time. */
    void onBusy() {
        busyUntilMicros = loop.nowMicros() + BUSY_PROBES * silence.probeMicros();
    }

    boolean isFlooded() {
        return beatsWithChanges == FLOODED_FROM_BEATS;
    }

    /** Tells whether it is flooded, and had a share with a hot key at its last beat. */
    boolean isFloodedAndHot() {
        return isFloodedAndHot;
    }

    /** Returns the moment that is a beat after a frame which has been hurried since the last call, or else one long ago. */
    long takePutOff() {
        long micros = isLastFrameOffBeat ? lastFrameAtMicros + beatMicros(lastFrameAtMicros) : LONG_AGO_MICROS;
        isLastFrameOffBeat = false;
        return micros;
    }

    /** Hears that a beat has run, with any frame that it has made. */
    void onBeat(long dueMicros) {
        isLastFrameOffBeat = false;
        beatsWithChanges = hasHadChanges ? Math.min(beatsWithChanges + 1, FLOODED_FROM_BEATS) : 0;
        hasHadChanges = false;
        isFloodedAndHot = isFlooded() && open.hasHotKeyAt(dueMicros);
    }

    /** Returns the gap to the next beat. */
    long beatMicros(long nowMicros) {
        boolean isBusy = nowMicros < busyUntilMicros;
        if (isFloodedAndHot) {
            gapMicros = Math.max(pacer.hotBeatMicros(), isBusy ? pacer.beatMicros() : 0);
        } else {
            gapMicros = isBusy ? pacer.longestBeatMicros() : pacer.floodedBeatMicros();
        }
        if (!isFlooded() || nowMicros < contendsUntilMicros || !joins.isEmpty()) {
            gapMicros = Math.min(gapMicros, pacer.beatMicros());
        }
        return gapMicros;
    }

    /** Tells whether the last beat has brought a frame, and the gap to the next is no longer than this. */
    boolean isFlowingWithin(long micros) {
        long longestMicros = gapMicros + pacer.slackMicros();
        return longestMicros <= micros && loop.nowMicros() - lastFrameAtMicros <= longestMicros;
    }

    boolean hasBeenQuiet() {
        return loop.nowMicros() - lastFrameAtMicros >= silence.microsOf(QUIET_TICKS);
    }
}
