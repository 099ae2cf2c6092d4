package dev.hawser.bench.check;

/** Checks the times of the views that one process is shown. */
public final class ViewOrder {
    private final int process;
    private final Violations violations;
    private long newestTime = Long.MIN_VALUE;

    public ViewOrder(int process, Violations violations) {
        this.process = process;
        this.violations = violations;
    }

    /** Takes the time of each view that the process's watcher gets, one at a time. */
    public void onView(long time) {
        if (time < newestTime) {
            violations.report("the view of process " + process + " went back from " + newestTime + " to " + time);
        }
        newestTime = time;
    }

    /** Takes the time of a commit that was reported as in view, and that of the view straight afterwards. */
    public void onConfirmed(long commitTime, long viewTime) {
        if (viewTime < commitTime) {
            violations.report("process " + process + " was confirmed a commit at " + commitTime
                    + " while its view was at " + viewTime);
        }
    }
}
