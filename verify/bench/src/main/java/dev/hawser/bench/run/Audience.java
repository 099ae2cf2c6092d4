package dev.hawser.bench.run;

import dev.hawser.bench.driver.Progress;

/** Hears how a run is going, on any thread. */
public interface Audience {
    void onNews(String sentence);

    /** Takes what happened in one second, counted from 1 at the start of the warm-up. */
    void onSecond(int second, Progress progress);
}
