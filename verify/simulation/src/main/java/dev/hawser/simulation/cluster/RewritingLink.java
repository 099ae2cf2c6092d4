package dev.hawser.simulation.cluster;

import dev.hawser.kernel.runtime.Link;
import java.util.function.UnaryOperator;

/** A process's link that changes the packets which it sends. */
record RewritingLink(Link link, UnaryOperator<byte[]> rewrite) implements Link {
    @Override
    public void send(byte[] message) {
        link.send(rewrite.apply(message));
    }

    @Override
    public boolean isCongested() {
        return link.isCongested();
    }

    @Override
    public void setReading(boolean reading) {
        link.setReading(reading);
    }

    @Override
    public void close() {
        link.close();
    }
}
