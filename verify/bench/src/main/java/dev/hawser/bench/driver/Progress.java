package dev.hawser.bench.driver;

/** How many transactions have been started, confirmed and given up since the start of the run. */
public record Progress(long started, long confirmed, long unfinished) {
    public static final Progress NONE = new Progress(0, 0, 0);

    public Progress plus(Progress other) {
        return new Progress(started + other.started, confirmed + other.confirmed, unfinished + other.unfinished);
    }

    public Progress since(Progress earlier) {
        return new Progress(started - earlier.started, confirmed - earlier.confirmed, unfinished - earlier.unfinished);
    }
}
