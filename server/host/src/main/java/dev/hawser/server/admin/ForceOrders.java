package dev.hawser.server.admin;

import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Outage;
import dev.hawser.server.directory.Ticket;
import dev.hawser.server.peers.Courier;
import dev.hawser.server.peers.ToServer;
import dev.hawser.server.placement.Control;
import java.util.ArrayList;
import java.util.List;

/**
 * Brings an order to force groups to the replicas that its ticket names, and repeats it until each server has confirmed it. A replica
 * obeys at most once. It runs on the control loop.
 */
public final class ForceOrders {
    private static final int MAX_SENDINGS = 15;

    private final Control control;
    private final Courier courier;
    private final List<Delivery> deliveries = new ArrayList<>();

    private record Delivery(Ticket ticket, List<Outage> unconfirmed, Answer<Object> answer) {}

    public ForceOrders(Control control, Courier courier) {
        this.control = control;
        this.courier = courier;
    }

    void deliver(Ticket ticket, List<Outage> outages, Answer<Object> answer) {
        var delivery = new Delivery(ticket, new ArrayList<>(outages), answer);
        deliveries.add(delivery);
        send(delivery, MAX_SENDINGS);
    }

    public void onConfirmed(Outage outage) {
        for (Delivery delivery : List.copyOf(deliveries)) {
            if (delivery.unconfirmed.remove(outage) && delivery.unconfirmed.isEmpty()) {
                finish(delivery);
            }
        }
    }

    private void send(Delivery delivery, int sendingsLeft) {
        if (!deliveries.contains(delivery)) {
            return;
        }
        if (sendingsLeft == 0 || control.client().hasExpired(delivery.ticket)) {
            finish(delivery);
            return;
        }
        delivery.unconfirmed.forEach(
                outage -> courier.send(Mailbox.ofServer(outage.server()), new ToServer.ForceRejoin(outage)));
        control.loop().schedule(control.paths().silence().repeatMicros(), () -> send(delivery, sendingsLeft - 1));
    }

    private void finish(Delivery delivery) {
        deliveries.remove(delivery);
        List<Integer> groups =
                delivery.ticket.outages().stream().map(Outage::group).distinct().toList();
        List<Integer> silent =
                delivery.unconfirmed.stream().map(Outage::server).distinct().toList();
        String result = "the running replicas of groups " + groups + " have been told to vote";
        if (!silent.isEmpty()) {
            result += ", but servers " + silent + " have not confirmed that. If a group stays stopped, force it again";
        }
        delivery.answer.accept(new Order.Done(result, 0));
    }
}
