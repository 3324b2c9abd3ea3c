// index.html loads these as classic scripts.
declare const Hls: any;
declare const mpegts: any;
