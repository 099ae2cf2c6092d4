/** Lets a visitor cut the page off, to see what the client then does. An application needs nothing like it. */
export class Cable {
  #isPlugged = true;
  #socket: WebSocket | undefined;

  open(url: string): WebSocket {
    if (!this.#isPlugged) throw new Error('The cable is pulled.');
    return (this.#socket = new WebSocket(url));
  }

  setPlugged(isPlugged: boolean): void {
    this.#isPlugged = isPlugged;
    if (!isPlugged) this.#socket?.close();
  }
}
