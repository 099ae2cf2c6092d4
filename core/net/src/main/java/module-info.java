/** Loops and links over Netty. It is no API: applications use {@code dev.hawser}. */
module dev.hawser.net {
    requires transitive dev.hawser.kernel;
    requires transitive io.netty.buffer;
    requires transitive io.netty.codec;
    requires transitive io.netty.common;
    requires transitive io.netty.handler;
    requires transitive io.netty.resolver;
    requires transitive io.netty.transport;
    requires io.netty.transport.classes.epoll;
    requires io.netty.transport.unix.common;
    requires org.slf4j;

    exports dev.hawser.net;
    exports dev.hawser.net.channel;
}
