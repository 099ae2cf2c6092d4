package dev.hawser.net.channel;

import java.net.InetSocketAddress;

/** Reads and writes addresses of the form {@code host:port}, with an IPv6 host in brackets. */
public final class Addresses {
    private Addresses() {}

    /** Parses an address without looking its host up. */
    public static InetSocketAddress parse(String address) {
        int colon = address.lastIndexOf(':');
        String host = address.substring(0, Math.max(colon, 0)).replaceAll("^\\[(.*)]$", "$1");
        String port = address.substring(colon + 1);
        if (!host.matches("[\\w.:%-]+") || !port.matches("\\d{1,5}") || Integer.parseInt(port) > 0xFFFF) {
            throw new IllegalArgumentException(
                    "'" + address + "' is not an address: write host:port, such as port-1:7400");
        }
        return InetSocketAddress.createUnresolved(host, Integer.parseInt(port));
    }

    /** Parses an address and looks its host up, which blocks. */
    public static InetSocketAddress resolve(String address) {
        InetSocketAddress parsed = parse(address);
        return new InetSocketAddress(parsed.getHostString(), parsed.getPort());
    }

    public static String format(InetSocketAddress address) {
        String host = address.getHostString();
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + address.getPort();
    }
}
