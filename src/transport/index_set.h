// A hash table of a vector's elements that stores their indices, and no copy of their keys.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

namespace fogrelay::inline transport {

// `KeyMember` is a member of `Element`. Its value must not change while the element is in the set.
template <typename Element, auto KeyMember>
class IndexSet {
 public:
  using Key = std::remove_cvref_t<std::invoke_result_t<decltype(KeyMember), Element>>;

  // `elements` must outlive *this.
  explicit IndexSet(const std::vector<Element>& elements)
      : indices_(0, KeyFunctions{&elements}, KeyFunctions{&elements}) {}

  void add_index(std::uint32_t index) { indices_.insert(index); }
  void remove_key(const Key& key) { indices_.erase(key); }
  [[nodiscard]] std::optional<std::uint32_t> find_index(const Key& key) const {
    const auto position = indices_.find(key);
    return position == indices_.end() ? std::nullopt : std::optional{*position};
  }
  [[nodiscard]] std::size_t get_size() const { return indices_.size(); }

 private:
  // The hash function and the equality predicate. Each argument is a key or an index.
  struct KeyFunctions {
    using is_transparent = void;  // NOLINT(readability-identifier-naming): Boost requires the name.
    const std::vector<Element>* elements = nullptr;

    [[nodiscard]] static Key get_key(const Key& key) { return key; }
    [[nodiscard]] Key get_key(std::uint32_t index) const {
      return std::invoke(KeyMember, (*elements)[index]);
    }
    std::size_t operator()(const auto& value) const { return std::hash<Key>{}(get_key(value)); }
    bool operator()(const auto& left, const auto& right) const {
      return get_key(left) == get_key(right);
    }
  };

  boost::unordered_flat_set<std::uint32_t, KeyFunctions, KeyFunctions> indices_;
};

}  // namespace fogrelay::inline transport
