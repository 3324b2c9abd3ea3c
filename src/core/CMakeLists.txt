add_fogrelay_library(core fmt::fmt sodium)
