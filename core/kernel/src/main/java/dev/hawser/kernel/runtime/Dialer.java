package dev.hawser.kernel.runtime;

/** Makes links to gateways for the owner of one loop. */
public interface Dialer {
    /**
     * Starts connecting and returns at once. Messages sent meanwhile are queued, and a failure is reported to the
     * listener.
     *
     * @param address a gateway's {@code host:port}
     */
    Link dial(String address, Link.Listener listener);
}
