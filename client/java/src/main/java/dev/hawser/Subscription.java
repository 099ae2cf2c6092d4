package dev.hawser;

/** A listener's registration. */
public interface Subscription extends AutoCloseable {
    /** Stops further calls. It does not wait for a call that has begun. */
    @Override
    void close();
}
