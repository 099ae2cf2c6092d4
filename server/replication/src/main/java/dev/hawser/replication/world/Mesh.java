package dev.hawser.replication.world;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Carries messages between the servers of one cluster, a server's own included.
 *
 * <p>Delivery is a best effort. A message may be lost, delayed, doubled or overtaken, though each is rare. It is never
 * damaged. The queue towards each mailbox is bounded, and drops what does not fit.
 *
 * <p>On a narrow link a large message takes longer than any timeout. So whoever would repeat one first asks {@link #isCarrying}, and
 * signs of life are sent with {@link #sendAhead}.
 */
public interface Mesh {
    /** The largest message that {@link #send} carries. */
    int MAX_MESSAGE_BYTES = 96 << 20;

    /** A message of this size is large. It takes a tenth of a second at 2.6 Mbit/s. */
    int LARGE_MESSAGE_BYTES = 32 << 10;

    /** Returns this server's id. */
    int self();

    /** Sends a message, which nobody changes afterwards. Any loop may call it. */
    void send(Mailbox to, byte[] message);

    /**
     * Sends one message that is made of two arrays, which spares the caller a copy of a large tail. Unlike other messages it does not wait
     * for those that the loop sends later in this pass, as making them may take longer than a network hop.
     */
    default void sendAtOnce(Mailbox to, byte[] head, byte[] tail) {
        send(to, ByteWriter.after(head).writeRaw(tail).toArray());
    }

    /** Sends a message whose order does not matter. Unless it is large itself, it does not wait behind large ones. */
    default void sendAhead(Mailbox to, byte[] message) {
        send(to, message);
    }

    /** Sends a message whose order does not matter, and that may wait a moment if that spares the receiver's loop some work. */
    default void sendUnhurried(Mailbox to, byte[] message) {
        send(to, message);
    }

    /** Tells whether the path to a server has lately carried small messages, such as heartbeats, and no others. Any loop may call it. */
    default boolean hasBadPathTo(int server) {
        return false;
    }

    /** Tells whether a large message for the mailbox is on its way: it has neither arrived nor been lost. Any loop may call it. */
    default boolean isCarrying(Mailbox to) {
        return false;
    }

    /**
     * Returns a mesh that reaches the server by way of another, if the direct path seems to be cut and there is such a way. The receiver
     * takes that other server for the sender. Any loop may call it.
     */
    default @Nullable Mesh wayRoundTo(int server) {
        return null;
    }

    /** Delivers the messages for one of this server's mailboxes on the loop. Until then they are dropped. */
    void open(Mailbox.Kind kind, int number, Loop loop, Receiver receiver);

    void close(Mailbox.Kind kind, int number);

    /** Takes the messages of a mailbox. */
    interface Receiver {
        /** Takes one message. Throwing {@code MalformedException} drops the connection that it came on. */
        void receive(int fromServer, byte[] message);
    }
}
