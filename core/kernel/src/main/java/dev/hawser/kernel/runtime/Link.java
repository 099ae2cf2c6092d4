package dev.hawser.kernel.runtime;

import dev.hawser.kernel.bytes.Slice;
import java.util.Arrays;

/**
 * A connection between a process and a gateway. It carries whole messages in order until it closes. A link belongs to
 * one loop: its methods are called there, and so is its listener, though never from within one of its methods.
 */
public interface Link {
    /** Queues a message, which the caller must not change afterwards. A closed link drops it. */
    void send(byte[] message);

    /** Sends a message whose array the caller goes on using. It may be written within the call, so it shares a packet with no later one. */
    default void sendLent(Slice message) {
        send(Arrays.copyOfRange(message.array(), message.offset(), message.offset() + message.length()));
    }

    /** Tells whether enough is queued that the sender should wait for {@link Listener#onDrained}. */
    boolean isCongested();

    /** Stops or resumes reading, which pushes back on the other end. Messages already read may still arrive. */
    void setReading(boolean reading);

    /** Says whether a queue of callers waits for what it brings. A loop that many links share reads the others later, and together. */
    default void setUrgent(boolean urgent) {}

    /** Sends what it can without waiting, and closes. The listener hears nothing more. */
    void close();

    /** Tells whether both ends are parts of one server, so that the client could reach no other. */
    default boolean isInner() {
        return false;
    }

    /** Returns where the other end is, for people to read. */
    default String remoteAddress() {
        return "an unknown address";
    }

    /** Says whose ration the link's half-received and unsent messages count against. Holders are told apart by {@code equals}. */
    default void belongsTo(Object holder) {}

    /** Hears what happens on a link. */
    interface Listener {
        void onMessage(byte[] message);

        /** Bytes have arrived, which may be only part of a message. Not every link can tell. */
        default void onBytes() {}

        /** The link is no longer congested. */
        void onDrained();

        /** The link could not be made, broke, or was closed by the other end. */
        void onClosed(String reason);
    }
}
