package dev.hawser.server.gateway.sessions;

import dev.hawser.kernel.runtime.Link;
import dev.hawser.kernel.wire.PacketReader;
import dev.hawser.kernel.wire.ToProcess;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A process on its gateway's own thread. It is also the gateway's end of its link, so each calls the other directly. */
public abstract class LocalProcess implements Link {
    private final PacketReader reader = new PacketReader();
    private @Nullable Listener gateway;

    private boolean reading = true;
    private boolean closed;

    /** Takes the messages of one packet. */
    protected abstract void hear(List<ToProcess> messages);

    /** Takes what the gateway returned when it accepted this link. */
    protected final void connect(Listener accepted) {
        gateway = accepted;
    }

    protected final Listener gateway() {
        return Objects.requireNonNull(gateway);
    }

    /** Hands the gateway a packet, unless it has stopped reading. */
    public final void post(byte[] packet) {
        if (!closed && reading) {
            gateway().onMessage(packet);
        }
    }

    public final void disconnect() {
        if (!closed) {
            close();
            gateway().onClosed("the process has gone");
        }
    }

    public final boolean isClosed() {
        return closed;
    }

    public final boolean isRead() {
        return reading;
    }

    @Override
    public void send(byte[] packet) {
        hear(reader.read(packet));
    }

    /** Tells the gateway how much has been read. */
    protected final void giveReceipt() {
        post(reader.receipt().encode());
    }

    @Override
    public boolean isCongested() {
        return false;
    }

    @Override
    public final void setReading(boolean reading) {
        this.reading = reading;
    }

    @Override
    public void close() {
        closed = true;
    }
}
