// index.html loads this as a classic script.
declare const Hls: any;

interface Window {
  ManagedMediaSource?: typeof MediaSource;
}

declare module "*/vendor/cml-608.js";
