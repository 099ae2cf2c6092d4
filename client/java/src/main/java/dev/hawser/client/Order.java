package dev.hawser.client;

import java.util.concurrent.CompletableFuture;

/** The loop's future of a call that gives the cluster an order, which cannot be taken back once it has gone out. */
final class Order<T> extends CompletableFuture<T> {
    private boolean isGiven;
    private boolean isWithdrawn;

    /** Tells whether the order may still go out, and if so, counts it as given. */
    synchronized boolean tryGive() {
        isGiven |= !isWithdrawn && !isDone();
        return isGiven;
    }

    /** Tells whether the order has not gone out, and if so, makes sure that it never does. */
    synchronized boolean tryWithdraw() {
        isWithdrawn = !isGiven;
        return isWithdrawn;
    }
}
