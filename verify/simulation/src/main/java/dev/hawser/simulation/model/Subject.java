package dev.hawser.simulation.model;

import dev.hawser.ReadContext;
import dev.hawser.Share;
import dev.hawser.simulation.world.Dice;
import java.util.List;

/**
 * One shared collection, and the plain state that stands for it.
 *
 * @param <S> the plain state, which operations change in place
 */
public interface Subject<S> {
    String share();

    S empty();

    S copy(S state);

    /** Reads all of the real collection. The result prints as the plain state does. */
    Object read(ReadContext context, Share share);

    /** Makes up an operation. No other operation is given the same value. */
    Operation<S> draw(Dice dice, long value);

    default Operation<S> readAll() {
        return new Operation<>(this, "read all of " + this, this::read, Object::toString);
    }

    /** Returns the subjects of a share. */
    static List<Subject<?>> in(String share) {
        return List.of(
                new MapSubject(share),
                new CounterSubject(share, "total", Long.MIN_VALUE, Long.MAX_VALUE),
                new CounterSubject(share, "stock", 0, 10),
                new QueueSubject(share),
                new ListSubject(share),
                new BlobSubject(share));
    }
}
