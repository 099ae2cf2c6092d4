package dev.hawser.bench.workload;

/** Room for one container, which it names by number. */
public record Slot(int container, byte[] payload) {
    public static final int NO_CONTAINER = -1;
    private static final int PLACES_PER_SHARE = 10_000;

    public static Slot ofSize(int bytes, int container) {
        return new Slot(container, Payloads.random(bytes - Integer.BYTES));
    }

    /** Numbers the slots of all shares together. */
    public static int place(int share, int slot) {
        return share * PLACES_PER_SHARE + slot;
    }

    public static int shareOf(int place) {
        return place / PLACES_PER_SHARE;
    }

    public static int slotOf(int place) {
        return place % PLACES_PER_SHARE;
    }

    public boolean isEmpty() {
        return container == NO_CONTAINER;
    }

    public Slot holding(int newContainer) {
        return new Slot(newContainer, payload);
    }
}
