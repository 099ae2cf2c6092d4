package dev.hawser.bench.workload;

/** An object that matters only for its size: a header, an entry or job of a schedule, or a crane. */
public record Note(long tally, byte[] payload) {
    public static final String TALLY = "tally";

    public static Note ofSize(int bytes) {
        return new Note(0, Payloads.random(bytes - Long.BYTES));
    }

    /** Computes a successor with every byte changed. */
    public Note rewritten(long amount) {
        return new Note(tally + amount, Payloads.random(payload.length));
    }
}
