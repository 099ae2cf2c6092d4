package dev.hawser.net;

import io.netty.channel.Channel;

/** A loop that may run a task of the application's in a worker's place. */
interface Lender {
    /** Tells whether the task will be run. If not, the caller must give it to a worker. Any thread may call it. */
    boolean tryTake(Runnable task);

    /** Hears, on its lent thread, that the task is about to block. */
    void onBlocking();

    /** Tells whether so many busy links share the loop that it {@linkplain CrowdedSockets naps}. */
    boolean isCrowded();

    /** See {@link dev.hawser.kernel.runtime.Link#setUrgent}. What an urgent message sets off is run first. */
    void setUrgent(Channel channel, boolean isUrgent);
}
