package dev.hawser.audit.fault;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Topic;
import dev.hawser.launch.LocalCluster;
import java.util.ArrayList;
import java.util.List;

/** Holds the places of replicas, as a status gives them, against the zones that the servers were configured with. */
record Zones(LocalCluster cluster, Layout layout, Diary diary) {
    /** A status asks the servers at different moments, so it tells where replicas are only while none is moving. */
    void check(JsonNode status) {
        if (layout.zones() == 0) {
            return;
        }
        for (JsonNode group : status.path("groups")) {
            String name = "group " + group.path("group");
            check(name + " is wanted on ", group.path("wanted"));
            if (status.path("settled").asBoolean()) {
                check(name + " is on ", group.path("replicas").findValues("server"));
            }
        }
    }

    private void check(String claim, Iterable<JsonNode> servers) {
        List<Integer> ids = new ArrayList<>();
        servers.forEach(server -> ids.add(server.asInt()));
        long zones =
                ids.stream().map(id -> cluster.server(id).zone()).distinct().count();
        int due = Math.min(layout.zones(), layout.replicas());
        diary.add(new Event.Probed(Topic.ZONES, claim + ids, due + " zones", Math.min(zones, due) + " zones"));
    }
}
