package dev.hawser.simulation.model;

import dev.hawser.ReadContext;
import dev.hawser.Share;
import dev.hawser.SharedMap;
import dev.hawser.simulation.world.Dice;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;

/** One large value, so that commits, frames and checkpoints have to travel in pieces. Its plain state is its number. */
public record BlobSubject(String share) implements Subject<AtomicLong> {
    private static final String KEY = "plan";

    /** Every byte follows from the number, so damage shows. */
    public record Blob(long number, byte[] bytes) {
        static Blob of(long number, int size) {
            byte[] bytes = new byte[size];
            Arrays.fill(bytes, (byte) number);
            return new Blob(number, bytes);
        }
    }

    @Override
    public AtomicLong empty() {
        return new AtomicLong();
    }

    @Override
    public AtomicLong copy(AtomicLong state) {
        return new AtomicLong(state.get());
    }

    @Override
    public Object read(ReadContext context, Share handle) {
        Blob blob = blobs(handle).get(context, KEY);
        if (blob == null) {
            return 0;
        }
        return Arrays.equals(
                        blob.bytes(),
                        Blob.of(blob.number(), blob.bytes().length).bytes())
                ? blob.number()
                : "damaged";
    }

    @Override
    public Operation<AtomicLong> draw(Dice dice, long value) {
        if (dice.chance(0.7)) {
            return readAll();
        }
        int size = (int) dice.scaled(100, 300_000);
        return Operation.blind(
                this,
                "store blob " + value + " of " + size + " bytes",
                (tx, handle) -> blobs(handle).put(tx, KEY, Blob.of(value, size)),
                state -> state.set(value));
    }

    private static SharedMap<String, Blob> blobs(Share handle) {
        return handle.map("blobs", Blob.class);
    }
}
