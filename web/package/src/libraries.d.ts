declare module "hls.js";
declare module "@svta/cml-608";
declare module "shaka-player";
