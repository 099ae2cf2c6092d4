package dev.hawser.net;

/** A loop that may run a task of the application's in a worker's place. */
interface Lender {
    /** Tells whether the task will be run. If not, the caller must give it to a worker. Any thread may call it. */
    boolean tryTake(Runnable task);

    /** Hears, on its lent thread, that the task is about to block. */
    void onBlocking();
}
