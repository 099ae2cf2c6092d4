import { useEffect, useState } from 'react';
import { fetchConfig, type Port } from './port';

const PAUSE_MS = 2000;

/** Tells whether a page that is cut off has lost its gateways for good. A demo that starts again has others. */
export function useIsReplaced({ gateways }: Port, isCutOff: boolean): boolean {
  const [isReplaced, setReplaced] = useState(false);
  useEffect(() => {
    if (!isCutOff) return;
    const look = () =>
      fetchConfig().then(
        (config) => setReplaced(String(config.gateways) !== String(gateways)),
        // The page's own server is down too, and may come back.
        () => {},
      );
    const timer = setInterval(look, PAUSE_MS);
    return () => clearInterval(timer);
  }, [gateways, isCutOff]);
  return isCutOff && isReplaced;
}
