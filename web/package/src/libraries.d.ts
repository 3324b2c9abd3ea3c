declare module "hls.js";
declare module "@svta/cml-608";
