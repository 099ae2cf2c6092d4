package dev.hawser.server.directory;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How far the giver of an order has confirmed it. Only an order that has a ticket can take effect, so one that a gateway reads after its
 * giver has gone does nothing.
 *
 * @param ticket the ticket that came with the order, if any did
 * @param ask gives the giver a ticket to repeat the order with. It is called in place of the order's answer, on the control loop, and only
 *     if no earlier ticket can still take effect
 */
public record Confirmation(@Nullable Ticket ticket, Consumer<Ticket> ask) {
    /** Gives an order for a giver inside this server, who confirms whenever asked. */
    public static void atOnce(Consumer<Confirmation> order) {
        give(order, null);
    }

    private static void give(Consumer<Confirmation> order, @Nullable Ticket ticket) {
        order.accept(new Confirmation(ticket, next -> give(order, next)));
    }

    /** Returns the confirmation of an order whose ticket has lapsed. */
    public Confirmation withoutTicket() {
        return new Confirmation(null, ask);
    }
}
