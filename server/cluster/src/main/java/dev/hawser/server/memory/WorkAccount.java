package dev.hawser.server.memory;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The one account of all the work in progress that a server's heap holds. Any thread may use it.
 *
 * <p>Each kind of work has a limit of its own, which shares it out fairly, and those limits add up to more than the heap. So each kind also
 * has a {@link Part} here, and takes no more once all of them together have used up the room. A part may always have its least size, so that
 * no kind of work can stop another.
 */
public final class WorkAccount {
    /** A full cluster must still take deletes, and a write of the largest object. */
    public static final long LEAST_BYTES = 4 << 20;

    /** Large work leaves this part of the room to small work. */
    private static final int PARTS_FOR_SMALL = 8;

    /** Passing work is copied as it is decoded, split and sent on, and a collector may set twice its size aside for a large array. */
    private static final int WEIGHT_OF_PASSING = 2;

    private final AtomicLong takenByAll = new AtomicLong();
    private volatile long limitBytes = Long.MAX_VALUE;

    /** Returns a part of an account that never runs short. */
    public static Part boundless() {
        return new WorkAccount().newPart(0);
    }

    /** Makes a part for messages and what is built from them. */
    public Part newPart(long leastBytes) {
        return new Part(leastBytes, WEIGHT_OF_PASSING);
    }

    /** Makes a part for what stays as it is, and is counted by what it takes in the heap. */
    public Part newPartForLasting(long leastBytes) {
        return new Part(leastBytes, 1);
    }

    /** Returns how much of the heap all parts may be taking. */
    public long takenBytes() {
        return takenByAll.get();
    }

    void limitTo(long bytes) {
        limitBytes = bytes;
    }

    /** What one kind of work holds. */
    public final class Part {
        private final long leastBytes;
        private final int weight;
        private final AtomicLong taken = new AtomicLong();

        private Part(long leastBytes, int weight) {
            this.weight = weight;
            this.leastBytes = leastBytes;
        }

        public long takenBytes() {
            return taken.get();
        }

        /** Returns how much it may hold in all, beside what the other parts hold now. */
        public long roomBytes() {
            return roomLeaving(Long.MAX_VALUE);
        }

        /** Tells whether it may take more, and leave as much free as it should, up to what is kept for small work. */
        public boolean hasRoomFor(long bytes, long leftBytes) {
            return taken.get() + bytes <= roomLeaving(leftBytes);
        }

        /** Counts more, or less if the number is negative. */
        public void add(long bytes) {
            taken.addAndGet(bytes);
            takenByAll.addAndGet(weight * bytes);
        }

        private long roomLeaving(long leftBytes) {
            long limit = limitBytes;
            long ofOthers = Math.max(0, takenByAll.get() - weight * taken.get());
            return Math.max(leastBytes, (limit - Math.min(leftBytes, limit / PARTS_FOR_SMALL) - ofOthers) / weight);
        }
    }
}
