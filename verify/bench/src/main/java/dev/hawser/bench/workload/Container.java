package dev.hawser.bench.workload;

/**
 * A container's record.
 *
 * @param place where it stands, as given by {@link Slot#place}
 */
public record Container(int place, long tally, byte[] status, byte[] payload) {
    /** With the tally, a change of status is 32 bytes. */
    private static final int STATUS_BYTES = 24;

    public static Container ofSize(int bytes, int place) {
        int payloadBytes = bytes - Integer.BYTES - Long.BYTES - STATUS_BYTES;
        return new Container(place, 0, Payloads.random(STATUS_BYTES), Payloads.random(payloadBytes));
    }

    public Container withNewStatus(long amount) {
        return new Container(place, tally + amount, Payloads.random(STATUS_BYTES), payload);
    }

    public Container withNewPayload() {
        return new Container(place, tally, Payloads.random(STATUS_BYTES), Payloads.random(payload.length));
    }

    public Container movedTo(int newPlace, long amount) {
        return new Container(newPlace, tally + amount, status, payload);
    }
}
