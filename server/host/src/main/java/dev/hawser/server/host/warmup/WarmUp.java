package dev.hawser.server.host.warmup;

import dev.hawser.kernel.runtime.ManualLoop;
import dev.hawser.replication.ReplicationSettings;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.replication.world.Mesh;
import dev.hawser.server.Server;
import dev.hawser.server.ServerSettings;
import dev.hawser.server.admin.Usage;
import dev.hawser.server.directory.Founding;
import dev.hawser.server.directory.Member;
import dev.hawser.server.gateway.access.Authenticator;
import dev.hawser.server.host.local.BareWorld;
import dev.hawser.server.shadow.ToyDisk;
import dev.hawser.server.shadow.ToyMesh;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Has a toy cluster commit, lose a server in good order, and commit again. It shares nothing with the real server. */
public final class WarmUp {
    private static final int SERVERS = 3;
    private static final int GROUPS = 2;
    private static final int ROUNDS = 40;
    private static final long ROUND_MILLIS = 5;
    private static final long STEP_MILLIS = 1_000;
    private static final List<String> SHARES = List.of("a", "b");

    private final ManualLoop loop = new ManualLoop();
    private final List<Server> servers = new ArrayList<>();

    private WarmUp() {}

    /** Returns how many transactions committed after the hand-over. */
    public static int run() throws IOException {
        var warmUp = new WarmUp();
        warmUp.startServers();
        return warmUp.play();
    }

    private void startServers() throws IOException {
        List<Member> members = new ArrayList<>();
        for (int id = 1; id <= SERVERS; id++) {
            members.add(new Member(id, "toy:" + id, true, true, ""));
        }
        Map<Mailbox, Mesh.Receiver> receivers = new HashMap<>();
        for (Member member : members) {
            var world = new BareWorld(
                    name -> loop, new ToyMesh(member.id(), loop, receivers), new ToyDisk(), new Usage(0, 0));
            Server.found(world.disk(), new Founding(1, members, SERVERS, GROUPS));
            ServerSettings settings = ServerSettings.of(member, List.of()).withReplication(ReplicationSettings.tiny());
            servers.add(Server.start(settings, world, Authenticator.ALLOW_ALL));
        }
        loop.passMillis(2 * STEP_MILLIS);
    }

    private int play() {
        var mover = new ToyProcess(loop, servers.get(0), 1);
        var stayer = new ToyProcess(loop, servers.get(1), 2);
        loop.passMillis(ROUND_MILLIS);
        mover.open(SHARES);
        stayer.open(SHARES);
        loop.passMillis(STEP_MILLIS);
        work(0, mover, stayer);

        var moved = new ToyProcess(loop, servers.get(2), mover);
        servers.get(0).stop();
        loop.passMillis(STEP_MILLIS);
        work(ROUNDS, moved, stayer);
        return moved.commits();
    }

    private void work(int firstRound, ToyProcess one, ToyProcess other) {
        for (int round = firstRound; round < firstRound + ROUNDS; round++) {
            one.work(round);
            other.work(round);
            loop.passMillis(ROUND_MILLIS);
        }
    }
}
