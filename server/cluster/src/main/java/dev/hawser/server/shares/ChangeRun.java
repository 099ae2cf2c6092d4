package dev.hawser.server.shares;

import dev.hawser.kernel.keys.Prefetch;
import dev.hawser.kernel.objects.Change;
import java.util.ArrayList;
import java.util.List;

/** Makes changes to shares in the order given, a few dozen at a time, and fetches their ways down the trees side by side. */
public final class ChangeRun {
    /** Few enough that all they touch stays in the cache until it is used. */
    public static final int CHANGES_AT_ONCE = 32;

    private record Step(ShareObjects objects, Change change, long time) {}

    private final List<Step> steps = new ArrayList<>(CHANGES_AT_ONCE);
    private final Prefetch<Stored> prefetch = new Prefetch<>(Stored::object);

    /** Adds a change, which is made by {@link #finish} at the latest. */
    public void add(ShareObjects objects, Change change, long time) {
        steps.add(new Step(objects, change, time));
        prefetch.add(objects.objects(), change.key(), !(change instanceof Change.Put));
        if (steps.size() == CHANGES_AT_ONCE) {
            finish();
        }
    }

    public void finish() {
        prefetch.finish();
        for (Step step : steps) {
            step.objects.apply(step.change, step.time);
        }
        steps.clear();
    }
}
