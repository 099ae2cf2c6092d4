package dev.hawser.simulation.world;

/**
 * How long a loop is kept busy by its work, which is measured by the messages that it takes and sends. A loop does nothing else
 * meanwhile, so one that is given too much falls behind.
 *
 * @param messageNanos the cost of each message, whatever its size
 * @param byteNanos the further cost of each of its bytes
 */
public record Work(long messageNanos, long byteNanos) {
    /** Computing takes no time, unless a story says otherwise. */
    public static final Work FREE = new Work(0, 0);

    /** Returns the cost on a host that gives the process only one in so many moments. */
    public Work times(int factor) {
        return new Work(factor * messageNanos, factor * byteNanos);
    }

    long nanosFor(byte[] message) {
        return messageNanos + byteNanos * message.length;
    }
}
