// Debian's compiled std::string has sign-extension instructions, which Node.js 8 rejects. The
// linker prefers this copy.
#include <string>

template class std::basic_string<char>;
