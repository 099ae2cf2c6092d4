package dev.hawser.server.gateway.frames;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.gateway.lane.Outlet;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Writes a session's frame a part at a time, as its link takes them and the lane's other sessions leave time. */
final class FrameWriter {
    /** All younger frames together keep only what was overwritten in that time. That must not cost a long download its room. */
    private static final long YOUNG_MICROS = Micros.ofSeconds(1);

    private final Loop loop;
    private final Pacer pacer;
    private final Outlet outlet;
    private final Consumer<Frame> onPartWritten;
    private final Consumer<Frame> onWritten;
    private @Nullable Frame underWay;
    private long beganMicros;
    private boolean stepPosted;
    private IntFunction<RangeFilter> filterOf = share -> RangeFilter.ALL;

    /** The two parts of the frame's fold: what its last claim has told of, and what has been built since. */
    private long claimedFoldBytes;

    private long unclaimedFoldBytes;

    FrameWriter(Loop loop, Pacer pacer, Outlet outlet, Consumer<Frame> onPartWritten, Consumer<Frame> onWritten) {
        this.loop = loop;
        this.pacer = pacer;
        this.outlet = outlet;
        this.onPartWritten = onPartWritten;
        this.onWritten = onWritten;
    }

    void narrowBy(IntFunction<RangeFilter> ranges) {
        filterOf = ranges;
    }

    boolean isUnderWay() {
        return underWay != null;
    }

    /** Tells whether a frame is under way whose download began with a view below the time. */
    boolean hasBegunBefore(long time) {
        return underWay != null && underWay.oldestView() < time;
    }

    boolean canGoOn() {
        return !stepPosted && !outlet.isCongested();
    }

    /** Returns how much of the heap a frame may take for itself now. */
    long mostOwnBytes() {
        return pacer.oldCopies().mostFoldBytes(unclaimedFoldBytes);
    }

    void begin(Frame frame) {
        underWay = frame;
        beganMicros = loop.nowMicros();
    }

    OldCopies.@Nullable Claim claim(long session) {
        long ageMicros = loop.nowMicros() - beganMicros;
        if (underWay == null) {
            return null;
        } else if (ageMicros < YOUNG_MICROS) {
            return underWay.youngClaim(session);
        }
        OldCopies.Claim claim = underWay.claim(session, ageMicros);
        claimedFoldBytes = underWay.foldBytes();
        countFold();
        return claim;
    }

    void goOn() {
        if (underWay != null && underWay.isBulky()) {
            postStep(underWay);
        } else {
            writeParts();
        }
    }

    void leaveOut(int share) {
        if (underWay != null) {
            underWay.leaveOut(share);
            countFold();
        }
    }

    void abandon() {
        underWay = null;
        countFold();
    }

    private void countFold() {
        long bytes = underWay == null ? 0 : underWay.foldBytes();
        claimedFoldBytes = Math.min(claimedFoldBytes, bytes);
        long grownBytes = bytes - claimedFoldBytes - unclaimedFoldBytes;
        if (grownBytes != 0) {
            unclaimedFoldBytes += grownBytes;
            pacer.oldCopies().addUnclaimed(grownBytes);
        }
    }

    private void writeParts() {
        Frame frame = underWay;
        if (frame == null) {
            return;
        }
        int partsLeft = outlet.partsPerPass();
        do {
            outlet.beginPart();
            boolean isWritten = frame.writePart(outlet, filterOf, mostOwnBytes());
            countFold();
            if (isWritten) {
                underWay = null;
                onWritten.accept(frame);
                return;
            }
            onPartWritten.accept(frame);
        } while (--partsLeft > 0 && !frame.isBulky() && !outlet.isCongested());
        if (frame.isHeldUp()) {
            stepPosted = true;
            loop.schedule(pacer.beatMicros(), () -> {
                stepPosted = false;
                goOn();
            });
        } else {
            postStep(frame);
        }
    }

    /** Goes on with the frame in a later task, by when the link has the last part and can tell if it is congested. */
    private void postStep(Frame frame) {
        stepPosted = true;
        Runnable step = () -> {
            stepPosted = false;
            if (!outlet.isCongested()) {
                writeParts();
            }
        };
        if (frame.isBulky()) {
            pacer.inBulkRotation(step);
        } else {
            loop.execute(step);
        }
    }
}
