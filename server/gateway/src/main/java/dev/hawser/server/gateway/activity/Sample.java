package dev.hawser.server.gateway.activity;

/** Picks some of a stream of events. It takes all while they are few, and its cost grows only with the logarithm of their rate. */
final class Sample {
    /** The sample is halved whenever it has cost so much in one slice. */
    private static final int COST_OF_A_HALVING = 64;

    /** Taking every so many would always miss one of two kinds that alternate. */
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private long events;
    private int oneIn = 1;
    private int cost;

    /** Returns for how many events this one stands, or 0 if it is not picked. */
    int weigh(int costIfPicked) {
        long draw = (++events * GOLDEN_RATIO) >>> Integer.SIZE;
        if (((draw * oneIn) >>> Integer.SIZE) != 0) {
            return 0;
        }
        int weight = oneIn;
        cost += costIfPicked;
        if (cost > COST_OF_A_HALVING) {
            cost = 0;
            oneIn *= 2;
        }
        return weight;
    }

    void beginSlice() {
        oneIn = Math.max(1, oneIn / 4);
        cost = 0;
    }
}
