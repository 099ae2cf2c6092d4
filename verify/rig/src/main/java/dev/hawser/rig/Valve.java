package dev.hawser.rig;

/** One direction of a link. Several faults may shut it, and it opens when the last has ended. Any thread may call it. */
public final class Valve {
    private int shutBy;

    public synchronized void shut() {
        shutBy++;
    }

    public synchronized void open() {
        shutBy--;
        notifyAll();
    }

    synchronized void awaitOpen() throws InterruptedException {
        while (shutBy > 0) {
            wait();
        }
    }
}
