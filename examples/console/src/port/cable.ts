/** Lets a visitor cut the page off, to see what the client then does. An application needs nothing like it. */
export class Cable {
  #isPlugged = true;
  readonly #sockets = new Set<WebSocket>();

  open(url: string): WebSocket {
    if (!this.#isPlugged) throw new Error('The cable is pulled.');
    const socket = new WebSocket(url);
    this.#sockets.add(socket);
    socket.addEventListener('close', () => this.#sockets.delete(socket));
    return socket;
  }

  setPlugged(isPlugged: boolean): void {
    this.#isPlugged = isPlugged;
    if (!isPlugged) this.#sockets.forEach((socket) => socket.close());
  }
}
