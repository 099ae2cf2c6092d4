package dev.hawser.server.host.mesh;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.net.channel.Tagged;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A connection that only asks which run of a server is at its address. See {@link Runs}. */
final class RunQuery extends ChannelInboundHandlerAdapter {
    /** Shorter than a sender waits for the answer to its greeting, which may be waiting for this. */
    private static final long PATIENCE_MICROS = Micros.ofSeconds(2);

    private final NettyMesh mesh;
    private final CompletableFuture<Optional<Greeting>> answering = new CompletableFuture<>();

    private RunQuery(NettyMesh mesh) {
        this.mesh = mesh;
    }

    /** Completes with the run that answers, or with {@link Runs#NONE}. */
    static CompletableFuture<Long> ask(NettyMesh mesh, int server) {
        return greet(mesh, server).thenApply(heard -> heard.map(Greeting::run).orElse(Runs.NONE));
    }

    /** Completes with the greeting of the server, whichever release it runs, if that answers. */
    static CompletableFuture<Optional<Greeting>> greet(NettyMesh mesh, int server) {
        String address = mesh.addressBook().addressOf(server);
        if (address == null) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        var query = new RunQuery(mesh);
        var loop = mesh.loops().get(0);
        mesh.dial(loop, address, mesh.greeting(server, Greeting.RUN_QUERY).speaking(Greeting.ANY_VERSION), query)
                .addListener(connected -> {
                    if (!connected.isSuccess()) {
                        query.giveUp();
                    }
                });
        loop.execute(() -> loop.schedule(PATIENCE_MICROS, query::giveUp));
        return query.answering;
    }

    private void giveUp() {
        answering.complete(Optional.empty());
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        var unused = answering.thenRun(context::close);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        giveUp();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object read) {
        Greeting heard = Greeting.decode((Tagged) read);
        if (mesh.objection(context.channel(), heard.speaking(Greeting.ANY_VERSION), mesh.clusterId()) == null) {
            answering.complete(Optional.of(heard));
        }
        context.close();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        context.close();
    }
}
